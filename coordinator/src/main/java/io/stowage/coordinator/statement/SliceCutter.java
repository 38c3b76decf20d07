package io.stowage.coordinator.statement;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.ManifestReader;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.table.CompactionFileSelector;
import io.stowage.catalog.table.CompactionFileSelector.FileMerge;
import io.stowage.catalog.table.CompactionPolicy;
import io.stowage.coordinator.taskplanning.WorkersUnavailableException;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Prepares a large table for more slices, a few of its slices in each job. Their holders cut the
 * files at the new bounds, and keep them. Such a step is a compaction: it changes no version, fails
 * no writer, and stays done whatever happens to the next.
 *
 * <pre>
 *   at first     | a             | b             |
 *   step 1       | a     : a     | b             |
 *   step 2       | a     : a     | b     : b     |
 *   REGROUP      | a     | c     | b     | d     |   keeps all files; repair moves half of them
 * </pre>
 *
 * @param next the partitioning that the table is to get
 */
record SliceCutter(TablePartitioning.Partitioned old, TablePartitioning.Partitioned next) {
  private static final int STEPS = 8;

  /** Whether a file cannot be kept. In fewer slices, the files of each are merged into one run. */
  boolean misfits(DataFile file) {
    return !next.slices().bounds().equals(old.slices().bounds())
        && (!widens() || next.slices().partitionsOf(file.interval()).count() > 1);
  }

  /** The next step, unless so little is left that the change of layout may as well write it. */
  Optional<PlannedStatement> plan(Catalog catalog, PlanningSnapshot snapshot, String name) {
    if (!widens() || ManifestReader.current(catalog, name).filter(this::needsStep).isEmpty()) {
      return Optional.empty();
    }
    Table table = snapshot.tableWithAllLayouts(name, catalog);
    return Optional.of(
        new PlannedStatement(
            JobReadWriteSet.forMaintenance(
                CompactStatementPlanner.withAllLayouts(table), JobPurpose.COMPACTION),
            context -> step(context, context.input(name))));
  }

  private boolean widens() {
    return next.slices().partitions() > old.slices().partitions();
  }

  private boolean needsStep(TableManifest table) {
    return table.files().stream().filter(this::misfits).mapToLong(DataFile::size).sum()
        > Math.max(leastStepBytes(), bytesOf(table.files()) / (2 * STEPS));
  }

  /** A smaller table is written again in seconds, straight to its new workers. */
  private static long leastStepBytes() {
    return Long.getLong("stowage.placement.stepBytes", 4 * GroupWidthPolicy.SLICE_BYTES);
  }

  private AttemptResult step(AttemptContext context, TableManifest table)
      throws InterruptedException {
    List<DataFile> files = filesOfNextSlices(table);
    if (files.isEmpty()) {
      return AttemptResult.NOTHING;
    }
    List<FileMerge> merges =
        new CompactionFileSelector(
                CompactionPolicy.MINOR,
                context.topologyAtStart(),
                context.recentlyUnreachable(),
                this::misfits)
            .select(new TableManifest(table.table(), files, table.layouts()));
    var stage = new FileMergeStage(table, merges);
    if (merges.stream().flatMap(merge -> merge.files().stream()).noneMatch(this::misfits)) {
      throw new WorkersUnavailableException(
          SqlState.INSUFFICIENT_RESOURCES,
          "table \"%s\" cannot be widened while copies of its files are missing"
              .formatted(table.table().name()));
    }
    Scheme finer = old.cuts().cutAt(next.slices().bounds());
    var cutting = new TablePartitioning.Partitioned(finer, old.keys(), old.slices());
    return AttemptResult.of(
        new TableChange.Compact(
            Optional.empty(),
            stage.replaced(),
            stage.run(context, table.table().layout().withPartitioning(cutting)),
            false,
            table.subpartitionsMayBeStale()));
  }

  /** The slices with the most to cut come first, so that new rows cannot hold the others up. */
  private List<DataFile> filesOfNextSlices(TableManifest table) {
    Map<Integer, Long> misfitBytes =
        table.files().stream()
            .filter(this::misfits)
            .collect(
                Collectors.groupingBy(
                    this::sliceOf, TreeMap::new, Collectors.summingLong(DataFile::size)));
    long room = Math.max(Math.max(1, leastStepBytes()), bytesOf(table.files()) / STEPS);
    Set<Integer> chosen = new HashSet<>();
    for (Map.Entry<Integer, Long> slice :
        misfitBytes.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .toList()) {
      if (room > 0) {
        chosen.add(slice.getKey());
        room -= slice.getValue();
      }
    }
    return table.files().stream().filter(file -> chosen.contains(sliceOf(file))).toList();
  }

  private int sliceOf(DataFile file) {
    return file.interval().from().map(old.slices()::partitionOf).orElse(0);
  }

  private static long bytesOf(List<DataFile> files) {
    return files.stream().mapToLong(DataFile::size).sum();
  }
}
