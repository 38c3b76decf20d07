package io.stowage.model.table;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;

/**
 * One version of a table, as much of it as planning needs.
 *
 * @param layoutVersion changes with the fields or the layout; never reused, even after DROP
 * @param dataVersion changes with the rows; never reused
 * @param uniqueKeys sets of field positions in which no two rows agree, NULLs counting as equal.
 *     Like the statistics, they hold for this data version only.
 * @param secondLayouts those that are complete enough to be read
 * @param constraints its keys and CHECKs. Every row of this version was checked against them.
 * @param recipe present while it is as one CREATE TABLE AS left it
 * @param unordered whether it is known not to have been made with ORDER BY. Cluster versions up to
 *     7 did not record that.
 */
public record Table(
    String name,
    List<Field> fields,
    Layout layout,
    long layoutVersion,
    long dataVersion,
    List<List<Integer>> uniqueKeys,
    TableStatistics statistics,
    List<SecondLayout> secondLayouts,
    List<TableConstraint> constraints,
    Optional<Recipe> recipe,
    boolean unordered) {
  /**
   * A BIGINT that a scan can read as if it were the field at this position. It numbers the rows of
   * a pinned manifest: see {@link TableManifest#firstRowIds}.
   */
  public static final int ROW_ID = -1;

  private static final long EXTERNAL_VERSION = -1;
  private static final int LONG_DIGITS = 18;

  public Table {
    secondLayouts = List.copyOf(secondLayouts);
    fields = List.copyOf(fields);
    uniqueKeys = List.copyOf(uniqueKeys);
    constraints = List.copyOf(constraints);
  }

  /** A table without second layouts or constraints. */
  public Table(
      String name,
      List<Field> fields,
      Layout layout,
      long layoutVersion,
      long dataVersion,
      List<List<Integer>> uniqueKeys,
      TableStatistics statistics) {
    this(
        name,
        fields,
        layout,
        layoutVersion,
        dataVersion,
        uniqueKeys,
        statistics,
        List.of(),
        List.of(),
        Optional.empty(),
        true);
  }

  public Table withFields(List<Field> others) {
    return changed(draft -> draft.fields = others);
  }

  /** This version as if it had another layout. */
  public Table with(Layout other) {
    return changed(draft -> draft.layout = other);
  }

  /** The same definition and rows, as a new layout version and data version. */
  public Table atVersion(long version) {
    return changed(
        draft -> {
          draft.layoutVersion = version;
          draft.dataVersion = version;
          draft.recipe = Optional.empty();
        });
  }

  public Table withStatistics(TableStatistics other) {
    return changed(draft -> draft.statistics = other);
  }

  public Table withUniqueKeys(List<List<Integer>> others) {
    return changed(draft -> draft.uniqueKeys = others);
  }

  /**
   * This version with other constraints. A declared key is one of the unique keys while no row has
   * a NULL in it, since it allows any number of those.
   */
  public Table withConstraints(List<TableConstraint> others) {
    Stream<List<Integer>> declared =
        others.stream()
            .filter(TableConstraint::isPlainKey)
            .filter(
                key ->
                    key.nullsEqual()
                        || key.fields().stream()
                            .allMatch(field -> statistics.ofField(field).nulls() == 0))
            .map(TableConstraint::fields);
    return changed(
        draft -> {
          draft.uniqueKeys =
              others.isEmpty()
                  ? uniqueKeys
                  : Stream.concat(uniqueKeys.stream(), declared).distinct().toList();
          draft.constraints = others;
        });
  }

  public Table withRecipe(Optional<Recipe> other) {
    return changed(draft -> draft.recipe = other);
  }

  public Table withUnordered(boolean other) {
    return changed(draft -> draft.unordered = other);
  }

  /**
   * Whether reading its partitions one after another may give the ORDER BY that it was made with,
   * perhaps on values that it lacks. A statement that adds no row and names no layout must keep
   * that.
   */
  public boolean hasOrder() {
    return !unordered && layout.canHoldOrder();
  }

  /**
   * The constraints that pass to a table which replaces this one. They find their columns by name,
   * and one goes with any of its columns, as in DROP COLUMN.
   */
  public List<TableConstraint> constraintsFor(List<Field> next) {
    List<String> names = next.stream().map(Field::name).toList();
    IntUnaryOperator position = field -> names.indexOf(fields.get(field).name());
    return constraints.stream()
        .filter(
            each ->
                Stream.concat(each.fields().stream(), each.included().stream())
                    .allMatch(field -> position.applyAsInt(field) >= 0))
        .map(
            each ->
                each.retyped(
                        field -> fields.get(field).type(),
                        field -> next.get(position.applyAsInt(field)).type())
                    .renumbered(position)
                    .asInherited(true))
        .toList();
  }

  /**
   * Whether the bytes in a field's statistics are exact. They are not after a DELETE, or if the
   * field was added with a long NUMERIC, whose size only the vectors know.
   */
  public boolean hasExactBytes(int field) {
    if (field != ROW_ID
        && fields.get(field).type() instanceof NumericType type
        && !type.isFixedWidth()) {
      Value initial = fields.get(field).identityAt(field).initialValue();
      boolean fitsLong =
          initial instanceof Value.Exact(BigDecimal number)
              && number.scale() >= 0
              && Math.max(number.precision(), number.scale()) <= LONG_DIGITS;
      if (!fitsLong && !initial.equals(Value.NULL)) {
        return false;
      }
    }
    return !statistics.ofField(field).estimated();
  }

  /** Whether its rows were last changed by a patch, which keeps the layout version. */
  public boolean wasPatched() {
    return recipe.isPresent() && dataVersion != layoutVersion;
  }

  /** The keys that every write must check against the rows that are there. */
  public List<TableConstraint> declaredKeys() {
    return constraints.stream().filter(constraint -> constraint.kind().isKey()).toList();
  }

  /**
   * A table of files outside the cluster, which exists for one attempt only. All its statistics are
   * estimates, and the catalog knows nothing of it.
   */
  public static Table external(
      String name, List<Field> fields, Layout layout, TableStatistics estimates) {
    return new Table(
        name, fields, layout, EXTERNAL_VERSION, EXTERNAL_VERSION, List.of(), estimates);
  }

  public boolean isExternal() {
    return layoutVersion == EXTERNAL_VERSION;
  }

  public Table named(String other) {
    return changed(draft -> draft.name = other);
  }

  public Table withSecondLayouts(List<SecondLayout> others) {
    return changed(draft -> draft.secondLayouts = others);
  }

  /** This version as if nothing were known of its least, greatest and most frequent values. */
  public Table withoutValuesInStatistics() {
    return changed(
        draft -> {
          draft.statistics = statistics.withoutValues();
          draft.secondLayouts =
              secondLayouts.stream().map(SecondLayout::withoutValuesInStatistics).toList();
        });
  }

  /** The indexes that are not unique. No write depends on them, so no version changes with them. */
  public List<TableConstraint> plainIndexes() {
    return constraints.stream().filter(each -> each.kind() == TableConstraint.Kind.INDEX).toList();
  }

  /** Whether one of its layouts has range bounds, which may be keys of its rows. */
  public boolean hasRangeBounds() {
    return rangeLayouts().anyMatch(ranges -> !ranges.cuts().bounds().isEmpty());
  }

  /** Those of its layouts, the second ones included, that are partitioned by range. */
  public Stream<TablePartitioning.Partitioned> rangeLayouts() {
    return Stream.concat(Stream.of(layout), secondLayouts.stream().map(SecondLayout::layout))
        .flatMap(each -> each.ranges().stream());
  }

  public Optional<SecondLayout> findSecondLayout(String layoutName) {
    return secondLayouts.stream().filter(second -> second.name().equals(layoutName)).findFirst();
  }

  public SecondLayout secondLayout(String layoutName) {
    return findSecondLayout(layoutName)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.UNDEFINED_OBJECT,
                    "table \"%s\" has no layout \"%s\"".formatted(name, layoutName)));
  }

  /** How the files of one part are partitioned and sorted, in terms of this table's fields. */
  public Layout layoutOf(TablePart part) {
    return part instanceof TablePart.InLayout(String second)
        ? secondLayout(second).layoutInTable()
        : layout;
  }

  private Table changed(Consumer<Draft> change) {
    var draft = new Draft();
    change.accept(draft);
    return draft.build();
  }

  /** A copy of the components, of which some are about to be replaced. */
  private final class Draft {
    String name = name();
    List<Field> fields = fields();
    Layout layout = layout();
    long layoutVersion = layoutVersion();
    long dataVersion = dataVersion();
    List<List<Integer>> uniqueKeys = uniqueKeys();
    TableStatistics statistics = statistics();
    List<SecondLayout> secondLayouts = secondLayouts();
    List<TableConstraint> constraints = constraints();
    Optional<Recipe> recipe = recipe();
    boolean unordered = unordered();

    Table build() {
      return new Table(
          name,
          fields,
          layout,
          layoutVersion,
          dataVersion,
          uniqueKeys,
          statistics,
          secondLayouts,
          constraints,
          recipe,
          unordered);
    }
  }
}
