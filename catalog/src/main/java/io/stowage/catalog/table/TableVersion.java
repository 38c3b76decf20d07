package io.stowage.catalog.table;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.stowage.catalog.job.TableGoals;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.LiveRowsId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.type.Value;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One state of a table, with its own files and those of its second layouts. It is immutable. */
public final class TableVersion {
  /**
   * The files of one second layout.
   *
   * @param remainder the table's own files whose rows the layout does not cover
   */
  record LayoutFileSets(StoredFileSet files, StoredFileSet remainder) {
    LayoutFileSets replacing(LayoutFileSets before, LayoutFileSets after) {
      return new LayoutFileSets(
          files.replacing(before.files, after.files),
          remainder.replacing(before.remainder, after.remainder));
    }
  }

  private final Table table;
  private final long number;
  private final StoredFileSet files;
  private final DeletionVectorIndex deletionVectors;
  private final SortedMap<String, LayoutFileSets> layouts;
  private final Optional<Scheme> formerCuts;
  private final long lineage;
  private volatile @Nullable List<Value> subpartitions;

  TableVersion(
      Table table,
      long number,
      StoredFileSet files,
      DeletionVectorIndex deletionVectors,
      Map<String, LayoutFileSets> layouts,
      Optional<Scheme> formerCuts) {
    this(table, number, files, deletionVectors, layouts, formerCuts, 0);
  }

  private TableVersion(
      Table table,
      long number,
      StoredFileSet files,
      DeletionVectorIndex deletionVectors,
      Map<String, LayoutFileSets> layouts,
      Optional<Scheme> formerCuts,
      long lineage) {
    this.lineage = lineage;
    this.formerCuts = formerCuts.map(MetadataInterner::scheme);
    this.table =
        table
            .with(MetadataInterner.layout(table.layout()))
            .withFields(MetadataInterner.fields(table.fields()));
    this.number = number;
    this.files = files;
    this.deletionVectors = deletionVectors;
    this.layouts = layouts.isEmpty() ? Collections.emptySortedMap() : new TreeMap<>(layouts);
  }

  static TableVersion of(
      TableManifest manifest, long number, LongFunction<AttemptFileGroup> groups) {
    Function<List<DataFile>, StoredFileSet> asSet =
        files -> StoredFileSet.of(files.stream().map(DataFile::id), groups);
    return new TableVersion(
        manifest.table(),
        number,
        asSet.apply(manifest.files()),
        DeletionVectorIndex.of(manifest.files(), groups),
        Maps.transformValues(
            manifest.layouts(),
            layout ->
                new LayoutFileSets(
                    asSet.apply(layout.files()),
                    StoredFileSet.of(layout.remainder().stream(), groups))),
        Optional.empty());
  }

  /** The same with only some of its files, for listing those. The counts are still of all. */
  TableVersion restrictedTo(StoredFileSet wanted) {
    return new TableVersion(
        table,
        number,
        files.among(wanted),
        deletionVectors,
        Maps.transformValues(
            layouts, layout -> new LayoutFileSets(layout.files.among(wanted), layout.remainder)),
        formerCuts,
        lineage);
  }

  /** The table, with all its second layouts, whether or not they can be read just now. */
  public Table table() {
    return table;
  }

  /**
   * When it was published, in the catalog's sequence. This is the table's data version, unless a
   * compaction or a change of a second layout has come since the rows last changed.
   */
  public long number() {
    return number;
  }

  /**
   * The number of the version with which the table last got old files back, as by a mend or a
   * RESTORE, or zero. Within one lineage, a file only loses rows.
   */
  long lineage() {
    return lineage;
  }

  TableVersion inLineage(long other) {
    return other == lineage
        ? this
        : new TableVersion(table, number, files, deletionVectors, layouts, formerCuts, other);
  }

  /** The same state in the lineage of its predecessor. Throws if a file has got rows back. */
  TableVersion inLineageOf(TableVersion previous, LongFunction<AttemptFileGroup> groups) {
    TableManifestBuilder.require(
        deletionVectors.mayFollow(
            previous.deletionVectors,
            file -> files.contains(file.attempt(), groups.apply(file.attempt()).indexOf(file)),
            groups),
        table.name(),
        "the change would bring deleted rows back");
    return inLineage(previous.lineage);
  }

  TableVersion named(String name) {
    return name.equals(table.name()) ? this : copiedAs(name, number);
  }

  /** The same state under another name, as if it were published now. */
  TableVersion copiedAs(String name, long newNumber) {
    return new TableVersion(
        table.named(name), newNumber, files, deletionVectors, layouts, formerCuts, lineage);
  }

  /** The same rows and layout as a version that nothing has had, without second layouts. */
  public TableVersion republished(String name, long newNumber) {
    return new TableVersion(
        table.named(name).withSecondLayouts(List.of()).atVersion(newNumber),
        newNumber,
        files,
        deletionVectors,
        Map.of(),
        formerCuts,
        lineage);
  }

  /** The same, with only these second layouts, which have no files until they are refreshed. */
  public TableVersion withEmptyLayouts(List<SecondLayout> wanted) {
    return new TableVersion(
        table.withSecondLayouts(
            wanted.stream()
                .map(layout -> SecondLayoutChanges.withoutFiles(layout, table, number))
                .toList()),
        number,
        files,
        deletionVectors,
        Maps.toMap(
            Lists.transform(wanted, SecondLayout::name),
            _ -> new LayoutFileSets(StoredFileSet.EMPTY, files)),
        formerCuts,
        lineage);
  }

  /** The second layouts of its own rows that users have added. */
  public List<SecondLayout> declaredLayouts() {
    return table.secondLayouts().stream()
        .filter(layout -> !layout.automatic() && !layout.isJoin())
        .toList();
  }

  /**
   * Whether it still has all the files of an earlier version, and no more of their rows deleted.
   */
  public boolean onlyAddsTo(TableVersion earlier) {
    return earlier.ownFilesNotIn(this).isEmpty()
        && deletionVectors.files().minus(earlier.deletionVectors.files()).isEmpty();
  }

  /** Whether its files may have deleted rows, or the values of a dropped column. */
  public boolean hasErasableData(TableGoals goals) {
    return UnmetGoalFinder.leftIn(goals.erasingThrough(Long.MAX_VALUE), this).erasing();
  }

  /** The subpartitions that its files' attempts wrote, although it may since have lost some. */
  List<Value> subpartitions(LongFunction<AttemptFileGroup> groups) {
    List<Value> known = subpartitions;
    if (known == null) {
      known =
          table.layout().subpartitioning().isEmpty()
              ? List.of()
              : files.positions().keySet().stream()
                  .flatMap(attempt -> groups.apply(attempt).subpartitions.stream())
                  .distinct()
                  .toList();
      subpartitions = known;
    }
    return known;
  }

  /** Its data files and deletion vectors. */
  StoredFileSet ownFiles() {
    return files.plus(deletionVectors.files());
  }

  /** Its data files whose {@link LiveRowsId}s the other version lacks. It lists no file. */
  StoredFileSet dataFilesUnlike(TableVersion other, LongFunction<AttemptFileGroup> groups) {
    StoredFileSet edited =
        StoredFileSet.of(
            Sets.symmetricDifference(
                    deletionVectors.byDataFile().entrySet(),
                    other.deletionVectors.byDataFile().entrySet())
                .stream()
                .map(Map.Entry::getKey),
            groups);
    return files.minus(other.files.minus(edited));
  }

  StoredFileSet ownFilesNotIn(TableVersion other) {
    return files
        .minus(other.files)
        .plus(deletionVectors.files().minus(other.deletionVectors.files()));
  }

  /**
   * The ranges that the table had when DROP COLUMN took a partition key from it, while it has files
   * from that time. They give those files their partitions, which keeps an ordered table in order.
   * The files' own edges cannot, since they differ before and after a split.
   */
  Optional<Scheme> formerCuts() {
    return formerCuts;
  }

  /** The same state, with the {@link #formerCuts} that it needs as the successor of another. */
  TableVersion after(TableVersion previous, LongFunction<AttemptFileGroup> groups) {
    if (!(table.layout().partitioning() instanceof TablePartitioning.Unpartitioned)) {
      return this;
    }
    Optional<Scheme> cuts =
        previous
            .table
            .layout()
            .ranges()
            .filter(ranges -> !ranges.scheme().isOpen())
            .map(TablePartitioning.Partitioned::cuts)
            .or(previous::formerCuts)
            .filter(
                _ ->
                    files.positions().keySet().stream()
                        .anyMatch(attempt -> groups.apply(attempt).edges.isPresent()));
    return new TableVersion(table, number, files, deletionVectors, layouts, cuts, lineage);
  }

  /** The heap that it takes, without its schemes and the groups of its files. */
  long heapBytes() {
    long entries =
        deletionVectors.byDataFile().size()
            + allFiles().mapToLong(set -> set.positions().size()).sum();
    return MetadataSize.ofWithoutSchemes(table) + MetadataSize.ENTRY * entries;
  }

  StoredFileSet files() {
    return files;
  }

  DeletionVectorIndex deletionVectors() {
    return deletionVectors;
  }

  SortedMap<String, LayoutFileSets> layouts() {
    return layouts;
  }

  LayoutFileSets filesOf(SecondLayout layout) {
    return Objects.requireNonNull(layouts.get(layout.name()));
  }

  /** The table's own files, their deletion vectors, and then those of each second layout. */
  Stream<StoredFileSet> allFiles() {
    return Stream.concat(
        Stream.of(files, deletionVectors.files()),
        layouts.values().stream().map(LayoutFileSets::files));
  }

  /** The attempts that wrote its files, some of them more than once. */
  Stream<Long> attempts() {
    return allFiles().flatMap(set -> set.positions().keySet().stream());
  }

  boolean has(long attempt, int index) {
    return files.contains(attempt, index)
        || deletionVectors.files().contains(attempt, index)
        || hasInSecondLayout(attempt, index);
  }

  boolean hasInSecondLayout(long attempt, int index) {
    return !layouts.isEmpty()
        && layouts.values().stream().anyMatch(layout -> layout.files().contains(attempt, index));
  }
}
