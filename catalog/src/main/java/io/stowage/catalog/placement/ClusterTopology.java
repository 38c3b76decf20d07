package io.stowage.catalog.placement;

import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerState;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.ClusterShape;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The cluster's nodes and its placement, as one immutable value that can be cached.
 *
 * @param version rises with every change to the other components
 * @param placement provisional until the first table is written: until then it follows the workers
 *     that are up
 * @param clusterVersion says which formats and messages all nodes understand
 */
public record ClusterTopology(
    long version,
    SortedMap<WorkerId, RegisteredWorker> workers,
    List<RegisteredCoordinator> coordinators,
    ClusterPlacement placement,
    int clusterVersion,
    List<GroupMirrors> mirrors) {

  /** Of a cluster in which no group has mirrors. */
  public ClusterTopology(
      long version,
      SortedMap<WorkerId, RegisteredWorker> workers,
      List<RegisteredCoordinator> coordinators,
      ClusterPlacement placement,
      int clusterVersion) {
    this(version, workers, coordinators, placement, clusterVersion, List.of());
  }

  public ClusterTopology {
    mirrors = List.copyOf(mirrors);
    workers = Collections.unmodifiableSortedMap(new TreeMap<>(workers));
    coordinators = List.copyOf(coordinators);
  }

  public Optional<RegisteredWorker> worker(WorkerId id) {
    return Optional.ofNullable(workers.get(id));
  }

  public GroupMirrors mirrorsOf(ColocationGroup group) {
    for (GroupMirrors each : mirrors) {
      if (each.group() == group.id() && !group.spansCluster()) {
        return each;
      }
    }
    return GroupMirrors.NONE;
  }

  /** The workers that take new work. */
  public List<RegisteredWorker> up() {
    return workers.values().stream().filter(worker -> worker.state() == WorkerState.UP).toList();
  }

  public List<RegisteredCoordinator> liveCoordinators() {
    return coordinators.stream().filter(RegisteredCoordinator::alive).toList();
  }

  public boolean serves(WorkerId id) {
    return worker(id).filter(RegisteredWorker::serves).isPresent();
  }

  /**
   * Whether a worker serves, and has not registered anew since the catalog gave this number out.
   */
  public boolean servesSince(WorkerId id, long number) {
    return worker(id)
        .filter(worker -> worker.serves() && worker.incarnation() <= number)
        .isPresent();
  }

  /** The machines on which some of these workers serve. */
  public SortedSet<String> liveMachines(Collection<WorkerId> holders) {
    SortedSet<String> machines = new TreeSet<>();
    for (WorkerId holder : holders) {
      worker(holder)
          .filter(RegisteredWorker::serves)
          .ifPresent(worker -> machines.add(worker.spec().machine()));
    }
    return machines;
  }

  /** Refuses a drain after which no write could be published. */
  public void requireEnoughMachinesWithout(WorkerId worker) {
    List<WorkerId> others =
        up().stream().map(RegisteredWorker::id).filter(id -> !id.equals(worker)).toList();
    if (liveMachines(others).size() < Copyset.SAFE_COPIES) {
      throw new StowageException(
          SqlState.INSUFFICIENT_RESOURCES,
          "without %s, too few machines are up to keep two copies; add a worker first"
              .formatted(worker));
    }
  }

  /**
   * Chooses substitutes for copyset members that cannot be reached: workers that are up, on
   * machines other than those of {@code taken} and of each other. The same {@code taken} gives the
   * same substitutes, which keeps the number of copysets low.
   */
  public List<WorkerId> spares(List<WorkerId> taken, int count) {
    return spares(taken, count, _ -> true);
  }

  /** Likewise, among the workers that are {@code eligible}. */
  public List<WorkerId> spares(List<WorkerId> taken, int count, Predicate<WorkerId> eligible) {
    Set<String> machines = new HashSet<>();
    taken.forEach(id -> worker(id).ifPresent(worker -> machines.add(worker.spec().machine())));
    WorkerId start = taken.isEmpty() ? new WorkerId("") : taken.getFirst();
    List<WorkerId> spares = new ArrayList<>();
    for (var stretch : List.of(workers.tailMap(start), workers.headMap(start))) {
      for (Iterator<RegisteredWorker> next = stretch.values().iterator();
          next.hasNext() && spares.size() < count; ) {
        RegisteredWorker worker = next.next();
        if (worker.state() == WorkerState.UP
            && eligible.test(worker.id())
            && machines.add(worker.spec().machine())) {
          spares.add(worker.id());
        }
      }
    }
    return spares;
  }

  /**
   * Returns what the optimizer needs to know for a job in a group. Workers count whether or not
   * they are up, so that a fault does not change any join order.
   *
   * @param jobsAtOnce how many jobs share a worker's memory
   */
  public ClusterShape cluster(int jobsAtOnce, ColocationGroup group) {
    long memory =
        workers.values().stream().mapToLong(worker -> worker.spec().memory()).min().orElse(0);
    int width = group.width(placement.slices());
    return new ClusterShape(
        Math.clamp(workers.size(), 1, group.width(Integer.MAX_VALUE)),
        Scheme.evenHashBounds(width),
        memory / jobsAtOnce,
        group,
        groupWidths());
  }

  public GroupWidthPolicy groupWidths() {
    return GroupWidthPolicy.of(
        workers.size(),
        workers.values().stream().mapToInt(worker -> worker.spec().cores()).sum(),
        placement.slices(),
        placement.homes().size());
  }
}
