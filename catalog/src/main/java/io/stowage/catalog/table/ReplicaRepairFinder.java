package io.stowage.catalog.table;

import com.google.common.collect.MapMaker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Finds the files that have too few replicas, or are not on the workers of their copyset, under one
 * topology. It caches its result for each table, so asking again costs only as much as has changed.
 */
public final class ReplicaRepairFinder {
  private static final Urgency HEALTHY = new Urgency(Integer.MAX_VALUE, Long.MAX_VALUE);
  private static final int MOST_NEEDS = 100_000;

  /** Files with fewer copies come first, and among equals those that were written first. */
  private record Urgency(int copies, long attempt) implements Comparable<Urgency> {
    static Urgency of(ReplicaRepairList.FileRepair repair) {
      return new Urgency(repair.copies(), repair.file().id().attempt());
    }

    @Override
    public int compareTo(Urgency other) {
      return copies == other.copies
          ? Long.compare(attempt, other.attempt)
          : Integer.compare(copies, other.copies);
    }
  }

  /** What a file needs, which depends only on its holders and its home. */
  private record RepairNeed(
      List<WorkerId> sources, int copies, List<WorkerId> targets, List<WorkerId> surplus) {
    boolean any() {
      return !sources.isEmpty() && !(targets.isEmpty() && surplus.isEmpty());
    }
  }

  /**
   * The files of a table, or of one of its second layouts.
   *
   * @param derived whether they could be built again from the table, so that two replicas suffice
   */
  private record FilesToKeep(String table, StoredFileSet files, Layout layout, boolean derived) {}

  private final ClusterTopology topology;
  private final Set<WorkerId> placed;
  private final Map<WorkerId, Copyset> homesOfWorkers;
  private final Optional<List<WorkerId>> everyWorker;
  private final Map<List<?>, RepairNeed> needs = new ConcurrentHashMap<>();
  private final Map<TableVersionSet, Urgency> urgencies = new MapMaker().weakKeys().makeMap();

  public ReplicaRepairFinder(ClusterTopology topology) {
    this.topology = topology;
    this.placed = topology.placement().members();
    this.homesOfWorkers = topology.placement().homesOfWorkers();
    this.everyWorker = Optional.of(List.copyOf(placed));
  }

  public long topologyVersion() {
    return topology.version();
  }

  /**
   * Returns up to {@code limit} repairs, the files with the fewest replicas first.
   *
   * @param barred whether a worker must first discard its present copy of a file
   */
  public List<ReplicaRepairList.FileRepair> find(
      List<TableVersionSet> versionSets, int limit, BiPredicate<WorkerId, FileId> barred) {
    record Ranked(TableVersionSet versionSet, Urgency urgency) {}
    if (needs.size() > MOST_NEEDS) {
      needs.clear();
    }
    List<Ranked> unsettled =
        versionSets.stream()
            .map(
                versionSet ->
                    new Ranked(
                        versionSet,
                        urgencies.computeIfAbsent(
                            versionSet,
                            _ ->
                                repairs(versionSet).stream()
                                    .map(Urgency::of)
                                    .min(Comparator.naturalOrder())
                                    .orElse(HEALTHY))))
            .filter(ranked -> !ranked.urgency().equals(HEALTHY))
            .sorted(Comparator.comparing(Ranked::urgency))
            .toList();
    List<ReplicaRepairList.FileRepair> found = new ArrayList<>();
    // A transaction's copy of a table has the same files as the table.
    Set<FileId> seen = new HashSet<>();
    for (Ranked next : unsettled) {
      if (found.size() == limit
          && (limit == 0 || Urgency.of(found.getLast()).compareTo(next.urgency()) <= 0)) {
        break;
      }
      repairs(next.versionSet()).stream()
          .flatMap(repair -> without(barred, repair).stream())
          .filter(repair -> seen.add(repair.file().id()))
          .forEach(found::add);
      found.sort(Comparator.comparing(Urgency::of));
      found.subList(Math.min(limit, found.size()), found.size()).clear();
    }
    return found;
  }

  private Optional<ReplicaRepairList.FileRepair> without(
      BiPredicate<WorkerId, FileId> barred, ReplicaRepairList.FileRepair repair) {
    DataFile file = repair.file();
    List<WorkerId> targets =
        repair.targets().stream().filter(target -> !barred.test(target, file.id())).toList();
    if (targets.isEmpty() && repair.copies() < Copyset.SAFE_COPIES) {
      List<WorkerId> taken =
          Stream.concat(file.holders().stream(), repair.targets().stream()).toList();
      targets =
          topology.spares(taken, 1).stream()
              .filter(spare -> !barred.test(spare, file.id()))
              .toList();
    }
    return targets.isEmpty() && repair.surplus().isEmpty()
        ? Optional.empty()
        : Optional.of(
            new ReplicaRepairList.FileRepair(
                repair.table(), file, repair.copies(), targets, repair.surplus()));
  }

  /** A file of several versions belongs where the newest of them wants it. */
  private List<ReplicaRepairList.FileRepair> repairs(TableVersionSet versionSet) {
    List<ReplicaRepairList.FileRepair> repairs = new ArrayList<>();
    List<TableVersion> newer = new ArrayList<>();
    for (TableVersion version : versionSet.versions()) {
      for (FilesToKeep kept : filesToKeep(version)) {
        kept.files()
            .<Optional<ReplicaRepairList.FileRepair>>map(
                versionSet::group,
                (group, index) ->
                    newer.stream().anyMatch(other -> other.has(group.attempt, index))
                        ? Optional.empty()
                        : repair(
                            kept, group, index, home(kept.layout().partitioning(), group, index)))
            .forEach(repair -> repair.ifPresent(repairs::add));
      }
      repairs.addAll(repairsOfDeletionVectors(versionSet, version, newer));
      newer.add(version);
    }
    return repairs;
  }

  /** A data file can be read only where its deletion vector is, so the vector follows the file. */
  private List<ReplicaRepairList.FileRepair> repairsOfDeletionVectors(
      TableVersionSet versionSet, TableVersion version, List<TableVersion> newer) {
    FilesToKeep kept =
        new FilesToKeep(
            version.table().name(),
            version.deletionVectors().files(),
            version.table().layout(),
            false);
    List<ReplicaRepairList.FileRepair> repairs = new ArrayList<>();
    version
        .deletionVectors()
        .byDataFile()
        .forEach(
            (file, vector) -> {
              AttemptFileGroup group = versionSet.group(vector.attempt());
              int index = group.indexOf(vector);
              if (newer.stream().noneMatch(other -> other.has(group.attempt, index))) {
                repair(kept, group, index, versionSet.holders(file)).ifPresent(repairs::add);
              }
            });
    return repairs;
  }

  private static List<FilesToKeep> filesToKeep(TableVersion version) {
    Table table = version.table();
    List<FilesToKeep> all = new ArrayList<>();
    all.add(new FilesToKeep(table.name(), version.files(), table.layout(), false));
    for (SecondLayout layout : table.secondLayouts()) {
      all.add(
          new FilesToKeep(table.name(), version.filesOf(layout).files(), layout.layout(), true));
    }
    return all;
  }

  private Optional<ReplicaRepairList.FileRepair> repair(
      FilesToKeep kept, AttemptFileGroup group, int index, Optional<List<WorkerId>> home) {
    List<WorkerId> holders = group.holders(index);

    RepairNeed need =
        needs.computeIfAbsent(
            List.of(holders, home, kept.derived()),
            _ -> {
              List<WorkerId> copyset = home.orElseGet(() -> homeAround(holders));
              return need(holders, kept.derived() ? firstTwoThatServe(copyset) : copyset);
            });
    return need.any()
        ? Optional.of(
            new ReplicaRepairList.FileRepair(
                kept.table(),
                group.file(index).heldBy(need.sources()),
                need.copies(),
                need.targets(),
                need.surplus()))
        : Optional.empty();
  }

  /** These are the members of a copyset that tasks are sent to. */
  private List<WorkerId> firstTwoThatServe(List<WorkerId> copyset) {
    return copyset.stream().filter(topology::serves).limit(Copyset.SAFE_COPIES).toList();
  }

  /** Returns the workers that should hold the file, or empty if it may be anywhere. */
  private Optional<List<WorkerId>> home(
      TablePartitioning partitioning, AttemptFileGroup group, int index) {
    return switch (partitioning) {
      case TablePartitioning.Partitioned(var _, var _, Scheme slices)
          when topology.placement().appliesTo(slices) -> {
        int slice = group.file(index).interval().from().map(slices::partitionOf).orElse(0);
        yield Optional.of(topology.placement().homeOfSlice(slices, slice).members());
      }
      case TablePartitioning.Partitioned _, TablePartitioning.Unpartitioned _ -> Optional.empty();
      case TablePartitioning.Replicated _ -> everyWorker;
    };
  }

  private RepairNeed need(List<WorkerId> holders, List<WorkerId> home) {
    List<WorkerId> sources = holders.stream().filter(topology::serves).toList();
    List<WorkerId> targets =
        new ArrayList<>(
            home.stream()
                .filter(member -> topology.serves(member) && !holders.contains(member))
                .toList());
    // Wait for an absent member until it loses its place, unless only one replica is left.
    List<WorkerId> expected = Stream.concat(sources.stream(), targets.stream()).toList();
    targets.addAll(
        topology.spares(expected, Copyset.SAFE_COPIES - topology.liveMachines(expected).size()));
    boolean complete =
        sources.containsAll(home) && topology.liveMachines(home).size() >= Copyset.SAFE_COPIES;
    List<WorkerId> surplus =
        complete ? sources.stream().filter(source -> !home.contains(source)).toList() : List.of();
    return new RepairNeed(sources, topology.liveMachines(sources).size(), targets, surplus);
  }

  /**
   * Chooses a copyset for a file that may be anywhere: those of its holders that are in the
   * placement, filled up from the copyset of the first.
   */
  private List<WorkerId> homeAround(List<WorkerId> holders) {
    List<WorkerId> staying =
        holders.stream()
            .filter(placed::contains)
            .sorted(Comparator.comparing(holder -> !topology.serves(holder)))
            .toList();
    Stream<WorkerId> partners =
        staying.stream()
            .limit(1)
            .flatMap(first -> Stream.ofNullable(homesOfWorkers.get(first)))
            .flatMap(home -> home.members().stream());
    Set<String> machines = new HashSet<>();
    List<WorkerId> home = new ArrayList<>();
    Stream.concat(staying.stream(), partners)
        .forEach(
            worker -> {
              if (home.size() < Copyset.COPIES
                  && machines.add(topology.worker(worker).orElseThrow().spec().machine())) {
                home.add(worker);
              }
            });
    home.addAll(topology.spares(home, Copyset.COPIES - home.size()));
    return home;
  }
}
