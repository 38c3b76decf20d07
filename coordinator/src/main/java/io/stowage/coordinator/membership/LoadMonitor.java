package io.stowage.coordinator.membership;

import io.stowage.catalog.placement.Topology;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.link.LinkLoad;
import io.stowage.protocol.link.WorkerLoad;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Keeps the load that workers report in their heartbeats. Safe for many threads. */
public final class LoadMonitor implements ClusterLoad {
  /** A worker waits for its peers' links too, so a busy tenth of the cluster can delay any. */
  private static final int WORKERS_FOR_EACH_BUSY_ONE = 10;

  /** How much of a worker's average count of tasks each heartbeat makes up. */
  private static final double RECENT_WEIGHT = 0.15;

  private final Map<WorkerId, WorkerLoad> loads = new ConcurrentHashMap<>();

  public void report(WorkerId worker, WorkerLoad load) {
    double before = tasksPerCore(worker);
    loads.put(
        worker,
        new WorkerLoad(load.link(), before + RECENT_WEIGHT * (load.tasksPerCore() - before)));
  }

  /** Forgets the workers that no longer serve. */
  void retain(Topology topology) {
    loads.keySet().removeIf(worker -> !topology.serves(worker));
  }

  public LinkLoad link(WorkerId worker) {
    return loads.getOrDefault(worker, WorkerLoad.IDLE).link();
  }

  public Stream<WorkerId> saturatedLinks() {
    return loads.keySet().stream().filter(worker -> link(worker).isSaturated());
  }

  @Override
  public boolean networkMayDelay(WorkerId worker) {
    long busy = loads.values().stream().filter(load -> load.link().isBusy()).count();
    return link(worker).isBusy() || busy * WORKERS_FOR_EACH_BUSY_ONE > loads.size();
  }

  @Override
  public double tasksPerCore(WorkerId worker) {
    return loads.getOrDefault(worker, WorkerLoad.IDLE).tasksPerCore();
  }
}
