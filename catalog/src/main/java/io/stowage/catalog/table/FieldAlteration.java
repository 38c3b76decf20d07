package io.stowage.catalog.table;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Gives a table other fields, and keeps all its files. Whatever names a field by position is
 * renumbered, and whatever depends on a dropped field is given up:
 *
 * <pre>
 *   the dropped field is            then
 *   a partition key                 the table is unpartitioned, with as many partitions as before
 *   a sort key                      the table is sorted by the keys before it
 *   read by the subpartitioning     the table has no subpartitions
 *   in a unique key                 that key is forgotten
 *   a key of a second layout        that layout is dropped
 *   stored in a second layout       that layout keeps its other fields
 * </pre>
 */
final class FieldAlteration {
  private final TableManifest before;
  private final List<Field> fields;
  private final long version;

  /** For each old field that is kept, its new position. */
  private final Map<Integer, Integer> positions = new HashMap<>();

  /** {@code version} is a number that no version has had. */
  FieldAlteration(TableManifest before, List<Field> fields, long version) {
    this.before = before;
    this.fields = fields;
    this.version = version;
    List<Long> ids = Field.idsOf(fields);
    TableManifestBuilder.require(
        Set.copyOf(ids).size() == fields.size(),
        before.table().name(),
        "its fields would not all have ids of their own");
    List<Field> old = before.table().fields();
    for (int field = 0; field < old.size(); field++) {
      int position = ids.indexOf(old.get(field).identityAt(field).id());
      if (position >= 0) {
        positions.put(field, position);
      }
    }
  }

  TableManifest apply() {
    return apply(version, version);
  }

  /** For a change on which no plan and no write depends. */
  TableManifest applyUnderSameVersions() {
    return apply(before.table().layoutVersion(), before.table().dataVersion());
  }

  private TableManifest apply(long layoutVersion, long dataVersion) {
    Table table = before.table();
    List<SecondLayout> layouts =
        table.secondLayouts().stream().flatMap(layout -> remaining(layout).stream()).toList();
    Table altered =
        new Table(
            table.name(),
            fields,
            table.layout().withOnly(this::isKept).renumbered(this::newPosition),
            layoutVersion,
            dataVersion,
            table.uniqueKeys().stream().filter(this::areKept).map(this::renumbered).toList(),
            withFields(table.statistics(), fieldStatistics()),
            layouts,
            List.of(),
            Optional.empty(),
            table.unordered());
    return new TableManifest(
        altered,
        before.files(),
        Maps.filterKeys(before.layouts(), name -> altered.findSecondLayout(name).isPresent()));
  }

  private List<FieldStatistics> fieldStatistics() {
    Map<Integer, FieldStatistics> kept = new HashMap<>();
    positions.forEach(
        (old, position) -> kept.put(position, before.table().statistics().fields().get(old)));
    return IntStream.range(0, fields.size())
        .mapToObj(
            position ->
                kept.computeIfAbsent(position, _ -> statisticsOfAdded(fields.get(position))))
        .toList();
  }

  /** Every row has the initial value. Only the catalog knows for certain whether there are rows. */
  private FieldStatistics statisticsOfAdded(Field field) {
    long rows = before.table().statistics().rows();
    Value initial = field.identity().orElseThrow().initialValue();
    if (rows == 0) {
      return FieldStatistics.EMPTY;
    }
    if (!initial.equals(Value.NULL)) {
      int bytes =
          field.type().width()
              + (initial instanceof Value.Text(String text)
                  ? Utf8.encodedLength(text)
                  : Value.characters(initial) / 2);
      return new FieldStatistics(
          0,
          rows * bytes,
          1,
          initial,
          initial,
          List.of(new FieldStatistics.HeavyValue(initial, rows)));
    }
    if (field.rules().required()) {
      throw new StowageException(
          SqlState.NOT_NULL_VIOLATION,
          "column \"%s\" is NOT NULL, but the rows of table \"%s\" have no value for it; give it a DEFAULT"
              .formatted(field.name(), before.table().name()));
    }
    return new FieldStatistics(rows, 0, 0, Value.NULL, Value.NULL, List.of());
  }

  /**
   * A stored join stays as it is. It is stale from now on, and a refresh finds its fields by name.
   */
  private Optional<SecondLayout> remaining(SecondLayout layout) {
    if (layout.isJoin()) {
      return Optional.of(layout);
    }
    boolean isUseful =
        layout.layoutInTable().keyFields().allMatch(this::isKept)
            && layout.fields().stream().anyMatch(this::isKept);
    return isUseful ? Optional.of(narrowed(layout)) : Optional.empty();
  }

  /** A layout that loses fields gets a new version, so that a running refresh starts again. */
  private SecondLayout narrowed(SecondLayout layout) {
    List<Integer> kept =
        IntStream.range(0, layout.fields().size())
            .filter(own -> isKept(layout.fields().get(own)))
            .boxed()
            .toList();
    boolean isWhole = kept.size() == layout.fields().size();
    List<Field> stored = layout.asTable(before.table()).fields();
    return new SecondLayout(
        layout.name(),
        renumbered(pick(layout.fields(), kept)),
        layout.layout().renumbered(kept::indexOf),
        isWhole ? layout.version() : version,
        withFields(layout.statistics(), pick(layout.statistics().fields(), kept)),
        layout.omittedKeys(),
        layout.remainderRows(),
        layout.remainderFiles(),
        layout.automatic(),
        isWhole
            ? layout.storedIds()
            : kept.stream().map(own -> stored.get(own).identityAt(own).id()).toList(),
        Optional.empty());
  }

  private boolean isKept(int field) {
    return positions.containsKey(field);
  }

  private boolean areKept(List<Integer> old) {
    return positions.keySet().containsAll(old);
  }

  private int newPosition(int field) {
    return Objects.requireNonNull(positions.get(field));
  }

  private List<Integer> renumbered(List<Integer> old) {
    return old.stream().map(this::newPosition).toList();
  }

  private static <T> List<T> pick(List<T> all, List<Integer> chosen) {
    return chosen.stream().map(all::get).toList();
  }

  private static TableStatistics withFields(TableStatistics old, List<FieldStatistics> fields) {
    return new TableStatistics(old.rows(), old.largestSliceRows(), old.files(), fields);
  }
}
