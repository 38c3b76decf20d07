package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.rpc.NodeAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Workers that exist only as a topology and as figures of their load. */
final class PlanningFleet implements ClusterLoad {
  static final double BRIEF = 100e6;

  final List<WorkerSpec> specs;
  final Map<WorkerId, Double> speeds = new HashMap<>();
  final Map<WorkerId, Double> queues = new HashMap<>();
  final Set<WorkerId> lagging = new HashSet<>();
  final Set<WorkerId> dead = new HashSet<>();
  double usualQueue;
  boolean hasFullLinks;
  ClusterPlacement placement;

  PlanningFleet(int workers, int cores) {
    this(cores, IntStream.range(0, workers).mapToObj("w%04d"::formatted).toList());
  }

  /** A worker's rack is the first letter of its name, and its machine all before a hyphen. */
  PlanningFleet(int cores, List<String> names) {
    specs =
        names.stream()
            .map(
                name ->
                    new WorkerSpec(
                        new WorkerId(name),
                        NodeAddress.loopback(1),
                        name.replaceAll("-.*", ""),
                        name.substring(0, 1),
                        cores,
                        1 << 30))
            .toList();
    placement = ClusterPlacement.over(specs);
  }

  WorkerId worker(int index) {
    return specs.get(index % specs.size()).id();
  }

  ClusterTopology topology() {
    SortedMap<WorkerId, RegisteredWorker> workers = new TreeMap<>();
    for (WorkerSpec spec : specs) {
      WorkerState state = dead.contains(spec.id()) ? WorkerState.DEAD : WorkerState.UP;
      workers.put(spec.id(), new RegisteredWorker(spec, 0, "", state, false, 0));
    }
    return new ClusterTopology(1, workers, List.of(), placement, 1);
  }

  /** Of a job that has this much work. */
  JobFootprint footprint(double work, long attempt) {
    var footprint =
        new JobFootprint(new AttemptDataTracker(Map.of(), this::topology), this, attempt);
    footprint.expect(work, Duration.ofNanos((long) BRIEF));
    return footprint;
  }

  @Override
  public double speed(WorkerId worker) {
    return speeds.getOrDefault(worker, 1.0);
  }

  @Override
  public boolean isLagging(WorkerId worker) {
    return lagging.contains(worker);
  }

  @Override
  public double tasksPerCore(WorkerId worker) {
    return queues.getOrDefault(worker, usualQueue);
  }

  @Override
  public boolean networkMayDelay(WorkerId worker) {
    return hasFullLinks;
  }

  @Override
  public boolean isComputing(WorkerId worker) {
    return true;
  }

  @Override
  public boolean isTransferring(WorkerId worker) {
    return false;
  }

  @Override
  public WorkerActivity activity(WorkerId worker) {
    return WorkerActivity.NONE;
  }

  @Override
  public void reportUnreachable(WorkerId worker, long incarnation, long attempt) {}

  @Override
  public List<WorkerId> recentlyUnreachable(ToLongFunction<WorkerId> currentIncarnation) {
    return List.of();
  }
}
