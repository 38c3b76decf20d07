package io.stowage.model.table;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import java.util.List;
import java.util.Optional;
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
    Optional<Recipe> recipe) {
  /**
   * A BIGINT that a scan can read as if it were the field at this position. It numbers the rows of
   * a pinned manifest: see {@link TableManifest#firstRowIds}.
   */
  public static final int ROW_ID = -1;

  private static final long EXTERNAL_VERSION = -1;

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
        Optional.empty());
  }

  public Table withFields(List<Field> others) {
    return new Table(
        name,
        others,
        layout,
        layoutVersion,
        dataVersion,
        uniqueKeys,
        statistics,
        secondLayouts,
        constraints,
        recipe);
  }

  /** This version as if it had another layout. */
  public Table with(Layout other) {
    return new Table(
        name,
        fields,
        other,
        layoutVersion,
        dataVersion,
        uniqueKeys,
        statistics,
        secondLayouts,
        constraints,
        recipe);
  }

  /** The same definition and rows, as a new layout version and data version. */
  public Table atVersion(long version) {
    return new Table(
        name,
        fields,
        layout,
        version,
        version,
        uniqueKeys,
        statistics,
        secondLayouts,
        constraints,
        Optional.empty());
  }

  public Table withStatistics(TableStatistics other) {
    return new Table(
        name,
        fields,
        layout,
        layoutVersion,
        dataVersion,
        uniqueKeys,
        other,
        secondLayouts,
        constraints,
        recipe);
  }

  public Table withUniqueKeys(List<List<Integer>> others) {
    return new Table(
        name,
        fields,
        layout,
        layoutVersion,
        dataVersion,
        others,
        statistics,
        secondLayouts,
        constraints,
        recipe);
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
    return new Table(
        name,
        fields,
        layout,
        layoutVersion,
        dataVersion,
        others.isEmpty()
            ? uniqueKeys
            : Stream.concat(uniqueKeys.stream(), declared).distinct().toList(),
        statistics,
        secondLayouts,
        others,
        recipe);
  }

  public Table withRecipe(Optional<Recipe> other) {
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
        other);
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
    return new Table(
        other,
        fields,
        layout,
        layoutVersion,
        dataVersion,
        uniqueKeys,
        statistics,
        secondLayouts,
        constraints,
        recipe);
  }

  public Table withSecondLayouts(List<SecondLayout> others) {
    return new Table(
        name,
        fields,
        layout,
        layoutVersion,
        dataVersion,
        uniqueKeys,
        statistics,
        others,
        constraints,
        recipe);
  }

  /** This version as if nothing were known of its least, greatest and most frequent values. */
  public Table withoutValuesInStatistics() {
    return new Table(
        name,
        fields,
        layout,
        layoutVersion,
        dataVersion,
        uniqueKeys,
        statistics.withoutValues(),
        secondLayouts.stream().map(SecondLayout::withoutValuesInStatistics).toList(),
        constraints,
        recipe);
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
}
