package io.stowage.catalog.table;

import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Selects the files that one compaction job merges. Files are merged only with others of the same
 * partition, slice and subpartition, and only by a worker that holds them all, so no row is
 * shuffled and the table stays co-located with others. Among such files, a {@link CompactionPolicy}
 * decides.
 */
public final class CompactionFileSelector {
  /** Bounds the size of a job's commit. The next job takes the files that are left. */
  private static final int MAX_FILES_PER_JOB = 20_000;

  /**
   * Files that one task merges into one.
   *
   * @param partition of the table's {@linkplain TablePartitioning.Partitioned#cuts() cuts}, or the
   *     partition itself if the table is not routed
   * @param files in the order of the manifest, which is the order in which a scan returns them
   */
  public record FileMerge(int partition, WorkerId worker, List<DataFile> files) {}

  /**
   * What one job wrote into one partition, on the same workers. The files of one task are always in
   * one run, and are merged all together or not at all, because their sequence may be all that
   * records the order of a table made with ORDER BY.
   */
  private record Run(List<DataFile> files, long bytes) {
    boolean isWorthPurging(CompactionPolicy policy, Predicate<DataFile> due) {
      return files.stream().anyMatch(due)
          || policy.purges(
              files.stream().mapToLong(DataFile::deletedRows).sum(),
              files.stream().mapToLong(DataFile::storedRows).sum());
    }
  }

  private final CompactionPolicy policy;
  private final ClusterTopology topology;
  private final Set<WorkerId> avoided;
  private final Predicate<DataFile> due;
  private final ReplacementCopies copies;

  public CompactionFileSelector(CompactionPolicy policy, ClusterTopology topology) {
    this(policy, topology, Set.of(), _ -> false);
  }

  /**
   * The {@code avoided} workers are given only files that no other worker can merge.
   *
   * @param due the files that the table's {@linkplain TableGoals goals} want rewritten
   */
  public CompactionFileSelector(
      CompactionPolicy policy,
      ClusterTopology topology,
      Set<WorkerId> avoided,
      Predicate<DataFile> due) {
    this.due = due;
    this.avoided = avoided;
    this.policy = policy;
    this.topology = topology;
    this.copies = new ReplacementCopies(topology);
  }

  /**
   * The merges of one job, or none if the table needs no compaction.
   *
   * <p>A second layout covers either all of a job's files or none. So one job takes only files that
   * the same layouts cover, and leaves the others to the next. Those that are due go first.
   */
  public List<FileMerge> select(TableManifest manifest) {
    Function<DataFile, List<Boolean>> coverage =
        file ->
            manifest.layouts().values().stream()
                .map(layout -> layout.remainder().contains(file.id()))
                .toList();
    return groups(manifest.files(), coverage).stream()
        .map(files -> select(files, manifest.table().layout().partitioning()))
        .max(
            Comparator.comparing((List<FileMerge> merges) -> includes(merges, due))
                .thenComparing(merges -> includes(merges, file -> file.deletedRows() > 0))
                .thenComparingInt(CompactionFileSelector::fileCount))
        .orElse(List.of());
  }

  private List<FileMerge> select(List<DataFile> files, TablePartitioning partitioning) {
    Optional<Scheme> cuts = cutsOf(partitioning);
    Function<DataFile, Integer> partitionOf =
        file ->
            cuts.flatMap(scheme -> file.interval().from().map(scheme::partitionOf))
                .orElse(file.partition());
    List<FileMerge> merges = new ArrayList<>();
    int room = MAX_FILES_PER_JOB;
    List<List<DataFile>> mergeable =
        groups(files, partitionOf).stream()
            .flatMap(ofPartition -> groups(ofPartition, DataFile::subpartition).stream())
            .filter(
                own ->
                    own.size() > 1 || own.getFirst().deletedRows() > 0 || due.test(own.getFirst()))
            .toList();
    for (List<DataFile> own : mergeable) {
      if (room > 0) {
        List<FileMerge> more = selectInPartition(partitionOf.apply(own.getFirst()), own, room);
        merges.addAll(more);
        room -= fileCount(more);
      }
    }
    return merges;
  }

  /** The scheme that {@link FileMerge#partition} refers to, if the table is routed. */
  public static Optional<Scheme> cutsOf(TablePartitioning partitioning) {
    return partitioning instanceof TablePartitioning.Partitioned routed && !routed.scheme().isOpen()
        ? Optional.of(routed.cuts())
        : Optional.empty();
  }

  /**
   * All runs of a hash or range partition normally have the same holders, and make one merge. Those
   * of an unpartitioned table stay where they were written, so each worker merges the runs that it
   * holds, starting with the worker that holds most. A run that is not merged is rewritten alone if
   * it has lost many rows.
   */
  private List<FileMerge> selectInPartition(int partition, List<DataFile> files, int room) {
    List<FileMerge> merges = new ArrayList<>();
    Set<FileId> taken = new HashSet<>();
    List<Map.Entry<WorkerId, List<Run>>> holders = runsByHolder(files);
    for (Map.Entry<WorkerId, List<Run>> holder : holders) {
      List<Run> runs =
          holder.getValue().stream()
              .filter(run -> !taken.contains(run.files().getFirst().id()))
              .sorted(Comparator.comparingLong(Run::bytes))
              .limit(Math.max(policy.minRuns(), room - taken.size()))
              .toList();
      Set<FileId> chosen =
          runs.stream()
              .limit(policy.runsToMerge(runs.stream().map(Run::bytes).toList()))
              .flatMap(run -> run.files().stream().map(DataFile::id))
              .collect(Collectors.toSet());
      if (chosen.stream().map(FileId::attempt).distinct().count() > 1) {
        taken.addAll(chosen);
        merges.add(
            new FileMerge(
                partition,
                holder.getKey(),
                files.stream().filter(file -> chosen.contains(file.id())).toList()));
      }
    }
    for (Map.Entry<WorkerId, List<Run>> holder : holders) {
      for (Run run : holder.getValue()) {
        if (taken.size() < room
            && run.isWorthPurging(policy, due)
            && !taken.contains(run.files().getFirst().id())) {
          run.files().forEach(file -> taken.add(file.id()));
          merges.add(new FileMerge(partition, holder.getKey(), run.files()));
        }
      }
    }
    return merges;
  }

  /** Among workers that hold equally many runs, a file's writer comes before its other holders. */
  private List<Map.Entry<WorkerId, List<Run>>> runsByHolder(List<DataFile> files) {
    Map<FileId, List<WorkerId>> mergers = new HashMap<>();
    for (List<DataFile> ofTask :
        groups(files, file -> List.of(file.id().attempt(), file.id().task()))) {
      List<WorkerId> able = workersThatCanMerge(ofTask);
      List<WorkerId> sound = able.stream().filter(worker -> !avoided.contains(worker)).toList();
      ofTask.forEach(file -> mergers.put(file.id(), sound.isEmpty() ? able : sound));
    }
    Function<DataFile, List<WorkerId>> mergersOf =
        file -> Objects.requireNonNull(mergers.get(file.id()));
    Map<WorkerId, List<Run>> byHolder = new LinkedHashMap<>();
    for (List<DataFile> own :
        groups(files, file -> List.of(file.id().attempt(), Set.copyOf(mergersOf.apply(file))))) {
      Run run = new Run(own, own.stream().mapToLong(DataFile::size).sum());
      for (WorkerId holder : mergersOf.apply(own.getFirst())) {
        byHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(run);
      }
    }
    return byHolder.entrySet().stream()
        .sorted(Comparator.comparingInt(holder -> -holder.getValue().size()))
        .toList();
  }

  private List<WorkerId> workersThatCanMerge(List<DataFile> files) {
    return files.stream().allMatch(copies::canReplace)
        ? files.getFirst().readers().stream()
            .filter(topology::serves)
            .filter(worker -> files.stream().allMatch(file -> file.readers().contains(worker)))
            .toList()
        : List.of();
  }

  private static boolean includes(List<FileMerge> merges, Predicate<DataFile> wanted) {
    return merges.stream().flatMap(merge -> merge.files().stream()).anyMatch(wanted);
  }

  static int fileCount(List<FileMerge> merges) {
    return merges.stream().mapToInt(merge -> merge.files().size()).sum();
  }

  /** Groups files by a key. The groups, and the files in each, keep their order. */
  private static Collection<List<DataFile>> groups(
      List<DataFile> files, Function<DataFile, ?> key) {
    return files.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
        .values();
  }
}
