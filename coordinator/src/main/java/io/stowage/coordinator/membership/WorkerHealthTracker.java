package io.stowage.coordinator.membership;

import com.google.common.collect.Comparators;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CordonState;
import io.stowage.protocol.link.WorkerHealth;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges each worker's health from its heartbeats, at no cost to the catalog. Reading never blocks.
 *
 * <p>Say that a worker sends a heartbeat at 0 s and pauses at 0.5 s. The next one is half a second
 * overdue at 1.5 s, and the worker is then silent, unless such delays have become usual. If it
 * resumes at 5 s, its first heartbeat makes it heard again, with all that it had. Otherwise {@link
 * FailureDetector} has it declared dead.
 *
 * <p>Time is counted in ticks, so a pause of this coordinator counts as one tick however long it
 * lasts. If most workers are overdue at once, the fault is more likely here, and none is silent.
 */
final class WorkerHealthTracker {
  static final Duration TICK = Duration.ofMillis(250);

  private static final Duration SILENT_AFTER = CoordinatorApi.HEARTBEAT.plusMillis(500);

  /** Heartbeats queue behind rows on a busy link. */
  private static final Duration SILENT_AFTER_ON_BUSY_LINK = CoordinatorApi.HEARTBEAT.plusSeconds(3);

  /** By so many ticks a silence must also exceed the usual gaps between heartbeats. */
  private static final int UNUSUAL_TICKS = 2;

  /**
   * A worker that has not been declared dead by then is heard by another coordinator. Jobs must not
   * wait for ever for a heartbeat, so their own calls decide from then on.
   */
  private static final Duration LONGEST_SILENCE =
      FailureDetector.TIMEOUT_WHEN_PAUSED.plusSeconds(3);

  /** A queue that holds heartbeats up takes longer than this. */
  private static final Duration PROMPT_KNOCK = Duration.ofMillis(100);

  private static final int TICKS_PER_ESTIMATE = 2;

  private record Observed(long incarnation, long heardAtTick, CordonState cordon, boolean silent) {}

  private final Map<WorkerId, Observed> observed = new ConcurrentHashMap<>();

  /** What the port of each worker has last said since its last heartbeat. */
  private final Map<WorkerId, KnockAnswer> ports = new ConcurrentHashMap<>();

  /** Those whose ports have answered promptly since then, so that their links are free. */
  private final Set<WorkerId> withFreeLink = ConcurrentHashMap.newKeySet();

  private volatile Set<WorkerId> avoided = Set.of();
  private final JobComplaints complaints = new JobComplaints();
  private volatile List<WorkerId> silentAtLastTick = List.of();
  private final WorkerSpeedEstimator speeds = new WorkerSpeedEstimator();
  private final HeartbeatGaps gaps = new HeartbeatGaps();
  private final AtomicLong ticks = new AtomicLong();

  /** A late heartbeat of an earlier incarnation is ignored. */
  synchronized void heard(WorkerId worker, long incarnation, WorkerLoad load) {
    heard(worker, incarnation, load.cordon());
    speeds.heard(worker, incarnation, load);
    complaints.heartbeat(worker);
    ports.remove(worker);
    withFreeLink.remove(worker);
  }

  private void heard(WorkerId worker, long incarnation, CordonState cordon) {
    Observed before = observed.get(worker);
    if (before == null || before.incarnation() < incarnation) {
      observed.put(worker, new Observed(incarnation, ticks.get(), cordon, false));
    } else if (before.incarnation() == incarnation) {
      gaps.add(ticks.get() - before.heardAtTick());
      observed.put(
          worker, new Observed(incarnation, ticks.get(), before.cordon().orIfLater(cordon), false));
    }
  }

  /** A registration counts as the first heartbeat of its incarnation. */
  synchronized void noteRegistrations(ClusterTopology topology) {
    for (RegisteredWorker worker : topology.workers().values()) {
      Observed before = observed.get(worker.id());
      if (before == null || before.incarnation() < worker.incarnation()) {
        heard(worker.id(), worker.incarnation(), CordonState.NONE);
      }
    }
  }

  synchronized void tick(ClusterTopology topology, Predicate<WorkerId> hasBusyLink) {
    ticks.incrementAndGet();
    noteRegistrations(topology);
    complaints.retain(topology::serves);
    if (ticks.get() % TICKS_PER_ESTIMATE == 0) {
      speeds.estimate(topology);
    }
    gaps.tick();
    Duration patience =
        Comparators.max(SILENT_AFTER, TICK.multipliedBy(gaps.longestUsual() + UNUSUAL_TICKS));
    int serving = 0;
    Set<WorkerId> overdue = new HashSet<>();
    for (Map.Entry<WorkerId, Observed> entry : observed.entrySet()) {
      if (topology.serves(entry.getKey())) {
        serving++;
        if (isOverdue(
            entry.getValue(),
            hasBusyLink.test(entry.getKey()) ? SILENT_AFTER_ON_BUSY_LINK : patience)) {
          overdue.add(entry.getKey());
        }
      }
    }
    Set<WorkerId> silent = 2 * overdue.size() > serving ? Set.of() : overdue;
    silent.stream()
        .filter(worker -> !healthOf(worker).silent())
        .forEach(
            worker ->
                System.getLogger(WorkerHealthTracker.class.getName())
                    .log(System.Logger.Level.INFO, "worker " + worker + " has fallen silent"));
    // If jobs complain of most workers, the fault is more likely theirs or this coordinator's.
    avoided =
        complaints.listed(this::incarnationOf).stream()
            .limit(Math.max(0, serving - 1) / 2)
            .collect(Collectors.toUnmodifiableSet());
    silentAtLastTick = silent.stream().sorted().toList();
    observed.replaceAll(
        (worker, it) ->
            it.silent() == silent.contains(worker)
                ? it
                : new Observed(it.incarnation(), it.heardAtTick(), it.cordon(), !it.silent()));
  }

  private boolean isOverdue(Observed worker, Duration patience) {
    Duration unheard = TICK.multipliedBy(ticks.get() - worker.heardAtTick());
    return unheard.compareTo(patience) > 0 && unheard.compareTo(LONGEST_SILENCE) <= 0;
  }

  List<WorkerId> silentWorkers() {
    return silentAtLastTick.stream().filter(worker -> healthOf(worker).silent()).toList();
  }

  /** Those that lag although they are heard. */
  List<WorkerId> slowOrAvoidedWorkers() {
    return Stream.concat(speeds.slowWorkers().stream(), avoided.stream().sorted())
        .distinct()
        .toList();
  }

  private long incarnationOf(WorkerId worker) {
    Observed known = observed.get(worker);
    return known == null ? -1 : known.incarnation();
  }

  void knocked(WorkerId worker, KnockAnswer answer, Duration taken) {
    ports.put(worker, answer);
    if (answer != KnockAnswer.NONE && taken.compareTo(PROMPT_KNOCK) < 0) {
      withFreeLink.add(worker);
    }
  }

  boolean hasFreeLink(WorkerId worker) {
    return withFreeLink.contains(worker);
  }

  /** Whether it is silent, but would not yet be on a busy link. */
  boolean isNewlySilent(WorkerId worker) {
    Observed known = observed.get(worker);
    return known != null && known.silent() && !isOverdue(known, SILENT_AFTER_ON_BUSY_LINK);
  }

  /** The evidence that heartbeats do not give, and that jobs report. */
  JobComplaints complaints() {
    return complaints;
  }

  WorkerCondition conditionOf(RegisteredWorker worker) {
    return WorkerCondition.of(
        worker, healthOf(worker.id()), Optional.ofNullable(ports.get(worker.id())));
  }

  WorkerHealth healthOf(WorkerId worker) {
    Observed known = observed.get(worker);
    return known == null
        ? WorkerHealth.QUICK
        : new WorkerHealth(
            known.silent(),
            known.cordon().kind(),
            avoided.contains(worker),
            speeds.speedOf(worker));
  }
}
