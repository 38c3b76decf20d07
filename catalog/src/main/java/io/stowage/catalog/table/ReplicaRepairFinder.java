package io.stowage.catalog.table;

import com.google.common.collect.MapMaker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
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
    record Ranked(TableVersionSet lineage, Urgency urgency) {}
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
    for (Ranked next : unsettled) {
      if (found.size() == limit
          && (limit == 0 || Urgency.of(found.getLast()).compareTo(next.urgency()) <= 0)) {
        break;
      }
      repairs(next.lineage()).stream()
          .flatMap(repair -> without(barred, repair).stream())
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
      version
          .members()
          .forEach(
              (attempt, positions) -> {
                AttemptFileGroup group = versionSet.group(attempt);
                positions.stream()
                    .filter(i -> newer.stream().noneMatch(other -> other.has(attempt, i)))
                    .forEach(
                        i -> {
                          Optional<List<WorkerId>> home =
                              home(version.table().layout().partitioning(), group, i);
                          RepairNeed need =
                              needs.computeIfAbsent(
                                  List.of(group.holders(i), home),
                                  _ -> need(group.holders(i), home));
                          if (need.any()) {
                            repairs.add(
                                new ReplicaRepairList.FileRepair(
                                    version.table().name(),
                                    group.file(i).heldBy(need.sources()),
                                    need.copies(),
                                    need.targets(),
                                    need.surplus()));
                          }
                        });
              });
      newer.add(version);
    }
    return repairs;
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

  private RepairNeed need(List<WorkerId> holders, Optional<List<WorkerId>> fixedHome) {
    List<WorkerId> home = fixedHome.orElseGet(() -> homeAround(holders));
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
