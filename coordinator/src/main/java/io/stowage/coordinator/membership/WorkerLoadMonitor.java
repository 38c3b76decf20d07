package io.stowage.coordinator.membership;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.NetworkLinkLoad;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.protocol.link.WorkerHealth;
import io.stowage.protocol.link.WorkerLoad;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Keeps the workers' load and health, as their heartbeats show them. Safe for many threads. */
public final class WorkerLoadMonitor implements ClusterLoad {
  /** A worker waits for its peers' links too, so a busy tenth of the cluster can delay any. */
  private static final int WORKERS_FOR_EACH_BUSY_ONE = 10;

  /** The weight of the latest heartbeat in the moving average of a worker's tasks. */
  private static final double RECENT_WEIGHT = 0.15;

  private final Map<WorkerId, WorkerLoad> loads = new ConcurrentHashMap<>();
  private final Map<WorkerId, Double> averageTasks = new ConcurrentHashMap<>();
  private final WorkerQueues queues = new WorkerQueues();
  private final Set<WorkerId> busy = ConcurrentHashMap.newKeySet();
  private final Set<WorkerId> saturated = ConcurrentHashMap.newKeySet();
  private final Set<WorkerId> slowLinks = ConcurrentHashMap.newKeySet();
  private final RepeatAllowance repeats = new RepeatAllowance();
  private final WorkerHealthTracker health = new WorkerHealthTracker();

  private final Map<WorkerId, Double> averageSentBytes = new ConcurrentHashMap<>();

  public void report(WorkerId worker, WorkerLoad load) {
    if (loads.containsKey(worker)) {
      // The counter starts again from zero when the worker restarts.
      long sent = Math.max(0, load.activity().sentBytes() - activity(worker).sentBytes());
      averageSentBytes.merge(worker, (double) sent, (average, latest) -> (average + latest) / 2);
      repeats.earn(load.link().isSlow() || load.link().isBusy() ? sent : 0, loads.size());
    }
    double before = tasksPerCore(worker);
    averageTasks.put(worker, before + RECENT_WEIGHT * (load.tasksPerCore() - before));
    queues.noteHeartbeat(worker, load.tasksPerCore());
    note(saturated, worker, load.link().isSaturated() && !load.link().wasIdleSince(link(worker)));
    note(busy, worker, load.link().isBusy());
    note(slowLinks, worker, load.link().isSlow());
    loads.put(worker, load);
  }

  private static void note(Set<WorkerId> workers, WorkerId worker, boolean isAmong) {
    var _ = isAmong ? workers.add(worker) : workers.remove(worker);
  }

  /** Forgets the workers that no longer serve. */
  void retain(ClusterTopology topology) {
    loads.keySet().removeIf(worker -> !topology.serves(worker));
    averageTasks.keySet().removeIf(worker -> !topology.serves(worker));
    averageSentBytes.keySet().removeIf(worker -> !topology.serves(worker));
    saturated.retainAll(loads.keySet());
    busy.retainAll(loads.keySet());
    slowLinks.retainAll(loads.keySet());
  }

  WorkerHealthTracker healthTracker() {
    return health;
  }

  public WorkerCondition condition(RegisteredWorker worker) {
    return health.conditionOf(worker);
  }

  private WorkerHealth health(WorkerId worker) {
    return health.healthOf(worker);
  }

  @Override
  public boolean isSilent(WorkerId worker) {
    return health(worker).silent();
  }

  public List<WorkerId> silentWorkers() {
    return health.silentWorkers();
  }

  @Override
  public boolean isCordoned(WorkerId worker) {
    return health(worker).isCordoned();
  }

  @Override
  public double speed(WorkerId worker) {
    return health(worker).speed().relative();
  }

  @Override
  public boolean isLagging(WorkerId worker) {
    return health(worker).isLagging();
  }

  public NetworkLinkLoad link(WorkerId worker) {
    return loads.getOrDefault(worker, WorkerLoad.IDLE).link();
  }

  /** The links that are saturated, and were still in use before their last heartbeat. */
  public Stream<WorkerId> saturatedLinks() {
    return saturated.stream();
  }

  @Override
  public boolean networkMayDelay(WorkerId worker) {
    return link(worker).isBusy() || areMany(busy);
  }

  /** One link that only seems slow is more likely a worker that stalls, and is worth leaving. */
  @Override
  public boolean hasSlowLinks(WorkerId worker) {
    return networkMayDelay(worker) || (slowLinks.size() > 1 && areMany(slowLinks));
  }

  private boolean areMany(Set<WorkerId> links) {
    return links.size() * WORKERS_FOR_EACH_BUSY_ONE > loads.size();
  }

  /** A link that fills all at once holds up the very heartbeat that would have said so. */
  @Override
  public boolean mayOnlyBeCongested(WorkerId worker) {
    return health.isNewlySilent(worker) && (hasSlowLinks(worker) || !health.hasFreeLink(worker));
  }

  @Override
  public boolean affordsRepeat(long bytes) {
    return repeats.affords(bytes);
  }

  @Override
  public void noteRepeat(long bytes) {
    repeats.spend(bytes);
  }

  @Override
  public double tasksPerCore(WorkerId worker) {
    return averageTasks.getOrDefault(worker, 0.0);
  }

  @Override
  public double queueNow(WorkerId worker) {
    return queues.queueOf(worker);
  }

  @Override
  public Runnable noteMessage(WorkerId worker, double tasksPerCore) {
    return queues.noteMessage(worker, tasksPerCore);
  }

  @Override
  public boolean isComputing(WorkerId worker) {
    WorkerLoad load = loads.get(worker);
    return load == null || load.computing();
  }

  @Override
  public boolean isTransferring(WorkerId worker) {
    return loads.getOrDefault(worker, WorkerLoad.IDLE).transferring();
  }

  @Override
  public WorkerActivity activity(WorkerId worker) {
    return loads.getOrDefault(worker, WorkerLoad.IDLE).activity();
  }

  /** What the worker has sent to other nodes, averaged over its last few heartbeats. */
  public double sentBytesPerSecond(WorkerId worker) {
    return averageSentBytes.getOrDefault(worker, 0.0) / CoordinatorApi.HEARTBEAT.toSeconds();
  }

  @Override
  public void reportUnreachable(WorkerId worker, long incarnation, long attempt) {
    health.complaints().report(worker, incarnation, attempt);
  }

  @Override
  public List<WorkerId> recentlyUnreachable(ToLongFunction<WorkerId> currentIncarnation) {
    return health.complaints().listed(currentIncarnation);
  }

  /** The attempts whose files some writer is still copying. */
  public Stream<Long> copyingAttempts() {
    return loads.values().stream().flatMap(load -> load.copying().stream());
  }

  @Override
  public void reportCutOff(
      WorkerId worker, long incarnation, long attempt, Map<WorkerId, List<WorkerId>> unreached) {
    health.complaints().reportCutOff(worker, incarnation, attempt, unreached);
  }

  void probeUnreachable(WorkerApiProvider workers) {
    health.complaints().probe(workers);
  }
}
