package io.stowage.catalog.table;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Digests;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Everything that is stored under one key: the current version, the older versions that are still
 * pinned, and the files of all of them. It is immutable, so snapshots and long reads need no lock.
 */
public final class TableVersionSet {
  static final TableVersionSet EMPTY =
      new TableVersionSet(Optional.empty(), List.of(), Map.of(), TableGoals.NONE);

  private final Optional<TableVersion> current;
  private final List<TableVersion> retired;
  private final List<TableVersion> versions;
  private final Map<Long, AttemptFileGroup> groups;
  private final TableGoals goals;
  private volatile long heapBytes = -1;

  TableVersionSet(
      Optional<TableVersion> current,
      List<TableVersion> retired,
      Map<Long, AttemptFileGroup> groups,
      TableGoals goals) {
    this.goals = goals;
    this.current = current;
    this.retired = List.copyOf(retired);
    versions =
        current.isEmpty()
            ? this.retired
            : ImmutableList.<TableVersion>builderWithExpectedSize(1 + retired.size())
                .add(current.get())
                .addAll(retired)
                .build();
    this.groups = Map.copyOf(groups);
  }

  /** Empty if the table was dropped. */
  public Optional<TableVersion> current() {
    return current;
  }

  public TableGoals goals() {
    return goals;
  }

  /** The heap that it takes, if it shares nothing with other tables. */
  public long heapBytes() {
    if (heapBytes < 0) {
      Stream<Scheme> schemes =
          Streams.concat(
              versions().stream().map(TableVersion::table).flatMap(MetadataSize::schemesOf),
              versions().stream().flatMap(version -> version.formerCuts().stream()),
              groups.values().stream().flatMap(group -> group.edges.stream()));
      heapBytes =
          MetadataSize.sum(versions(), TableVersion::heapBytes)
              + MetadataSize.sum(groups.values(), AttemptFileGroup::heapBytes)
              + schemes.distinct().mapToLong(MetadataSize::of).sum();
    }
    return heapBytes;
  }

  /** The part of {@link #heapBytes} that need not be in the heap. */
  long pageableBytes() {
    return MetadataSize.sum(groups.values(), AttemptFileGroup::pageableBytes);
  }

  /** Newest first. */
  public List<TableVersion> versions() {
    return versions;
  }

  /** Returns the version that was current when this attempt began. The attempt must pin it. */
  public TableVersion pinnedBy(long attempt) {
    return versions().stream()
        .filter(version -> version.number() < attempt)
        .findFirst()
        .orElseThrow();
  }

  /** These files, oldest first. */
  Stream<DataFile> files(StoredFileSet files) {
    return files.map(this::group, AttemptFileGroup::file);
  }

  /** A version's own files, oldest first, with their deletion vectors. */
  Stream<DataFile> dataFiles(TableVersion version) {
    Layout layout = version.table().layout();
    return version
        .files()
        .map(this::group, (group, index) -> group.file(index, layout, version.formerCuts()))
        .map(file -> version.deletionVectors().attach(file, this::group));
  }

  long bytes(StoredFileSet files) {
    return files.bytes(this::group);
  }

  /** The distinct lists of workers that hold these files. */
  Stream<List<WorkerId>> holderLists(StoredFileSet files) {
    Map<IntBuffer, List<WorkerId>> byNumbers = new LinkedHashMap<>();
    files
        .positions()
        .forEach(
            (attempt, positions) -> {
              FileHolderLists lists = group(attempt).holderLists();
              lists.forEachOf(
                  positions,
                  (index, workers, from, to) -> {
                    if (!byNumbers.containsKey(IntBuffer.wrap(workers, from, to - from))) {
                      byNumbers.put(
                          IntBuffer.wrap(Arrays.copyOfRange(workers, from, to)), lists.get(index));
                    }
                  });
            });
    return byNumbers.values().stream();
  }

  /** Differs whenever any file of the version has other holders. */
  long holdersDigest(TableVersion version) {
    return version
        .attempts()
        .mapToLong(attempt -> Digests.extend(attempt, group(attempt).holderLists().digest()))
        .sum();
  }

  /** The current table, with only those second layouts that a new job could read. */
  public Optional<Table> forPlanning(ClusterTopology topology) {
    return current.map(
        version ->
            version
                .table()
                .withSecondLayouts(
                    version.table().secondLayouts().stream()
                        .filter(
                            layout ->
                                layout.remainderFiles() < version.table().statistics().files())
                        .filter(layout -> isHeld(version, layout, topology::serves))
                        .toList()));
  }

  /** Whether each file of a second layout has a holder that counts. */
  boolean isHeld(TableVersion version, SecondLayout layout, Predicate<WorkerId> counts) {
    return holderLists(version.filesOf(layout).files())
        .allMatch(holders -> holders.stream().anyMatch(counts));
  }

  public TableManifest manifest(TableVersion version) {
    return manifest(version, _ -> true);
  }

  /** A version's files, and those of the second layouts whose names are {@code wanted}. */
  TableManifest manifest(TableVersion version, Predicate<String> wanted) {
    return ManifestPager.whole(this, version, wanted);
  }

  AttemptFileGroup group(long attempt) {
    return Objects.requireNonNull(groups.get(attempt));
  }

  /** Whether the file has a position in one of its groups. */
  boolean knows(FileId file) {
    return groups.containsKey(file.attempt()) && group(file.attempt()).indexOf(file) >= 0;
  }

  Map<Long, AttemptFileGroup> groups() {
    return groups;
  }

  List<TableVersion> retired() {
    return retired;
  }

  /**
   * Returns the file's holders, or empty if no version has the file. The file's attempt must be one
   * that wrote to this table.
   */
  Optional<List<WorkerId>> holders(FileId file) {
    AttemptFileGroup group = group(file.attempt());
    int index = group.indexOf(file);
    return needs(file.attempt(), index) ? Optional.of(group.holders(index)) : Optional.empty();
  }

  /** The deletion vectors that a data file has in any version. */
  Stream<FileId> deletionVectorsOf(FileId file) {
    return versions().stream()
        .flatMap(version -> Stream.ofNullable(version.deletionVectors().byDataFile().get(file)))
        .distinct();
  }

  boolean needs(long attempt, int index) {
    return (current.isPresent() && current.get().has(attempt, index))
        || retired.stream().anyMatch(version -> version.has(attempt, index));
  }

  /** Whether a file of one of this table's attempts belongs to a second layout. */
  boolean isInSecondLayout(FileId file) {
    int index = group(file.attempt()).indexOf(file);
    return versions().stream()
        .anyMatch(version -> version.hasInSecondLayout(file.attempt(), index));
  }

  /** Retires the current version in favour of the next, if any. */
  TableVersionSet succeededBy(Optional<TableVersion> next) {
    return new TableVersionSet(
        next, versions(), groups, next.isPresent() ? goals : TableGoals.NONE);
  }

  /** The same, with those of these goals that the current version does not meet. */
  TableVersionSet with(TableGoals wanted) {
    TableGoals left =
        current.map(version -> UnmetGoalFinder.leftIn(wanted, version)).orElse(TableGoals.NONE);
    return left.equals(goals) ? this : new TableVersionSet(current, retired, groups, left);
  }

  TableVersionSet named(String name) {
    return new TableVersionSet(current.map(version -> version.named(name)), retired, groups, goals);
  }

  TableVersionSet with(Collection<AttemptFileGroup> changed) {
    Map<Long, AttemptFileGroup> all = new HashMap<>(groups);
    changed.forEach(group -> all.put(group.attempt, group));
    return new TableVersionSet(current, retired, all, goals);
  }

  /** Forgets the retired versions that are not pinned, and the files that only they had. */
  TableVersionSet pruned(Predicate<TableVersion> pinned) {
    List<TableVersion> kept = retired.stream().filter(pinned).toList();
    return kept.size() == retired.size()
        ? this
        : new TableVersionSet(current, kept, groups, goals).trimmed();
  }

  /** Forgets the files that no version has. */
  TableVersionSet trimmed() {
    Map<Long, BitSet> needed = new HashMap<>();
    versions().stream()
        .flatMap(TableVersion::allFiles)
        .forEach(
            files ->
                files
                    .positions()
                    .forEach(
                        (attempt, positions) ->
                            needed.computeIfAbsent(attempt, _ -> new BitSet()).or(positions)));
    Map<Long, AttemptFileGroup> remaining = new HashMap<>();
    needed.forEach(
        (attempt, positions) -> remaining.put(attempt, group(attempt).heldOnlyAt(positions)));
    return new TableVersionSet(current, retired, remaining, goals);
  }
}
