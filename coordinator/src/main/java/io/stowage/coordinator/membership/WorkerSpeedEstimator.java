package io.stowage.coordinator.membership;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.link.WorkerPace;
import io.stowage.protocol.link.WorkerSpeed;
import io.stowage.protocol.link.WorkerSpeed.Cause;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * Compares each worker's {@link WorkerPace} with the median of the workers that are not slow. So
 * whatever slows all workers alike makes none of them slow, and fewer than half are slow at any
 * time.
 *
 * <p>Say that a worker's tasks get 0.2 s of processor time in each second, where the median is 0.8,
 * and that its processor is an ordinary one. Its speed is then 0.25. It is less if its calls or its
 * disks are later still. What other workers took from the same processors counts as given, since it
 * is a queue of our own making.
 *
 * <p>One thread at a time may change it. Reading never blocks.
 */
final class WorkerSpeedEstimator {
  /** Below a half, since processors differ by two times, and the slower ones are still of use. */
  private static final double SLOW_BELOW = 0.36;

  private static final double SLOW_UNTIL = 0.48;
  private static final double LEAST_SPEED = 0.05;
  private static final double MOST_SPEED = 4;

  /** The weight of one heartbeat. */
  private static final double RECENT_WEIGHT = 0.4;

  /** A worse share beside the typical one counts as this, so one bad second makes nobody slow. */
  private static final double LEAST_EXCESS = Math.log(0.1);

  private static final double LEAST_SHARE = 0.001;

  /** A heartbeat whose tasks wanted less than this counts for less. */
  private static final double TELLING_SECONDS = 0.1;

  /** What is left, after a heartbeat without work, of the trust in a worker's share. */
  private static final double TRUST_KEPT = 0.9;

  /** The typical share stays as it was while the workers' work together counts for less. */
  private static final double LEAST_AMOUNT = 0.5;

  /**
   * About the work of a small call and of a small task, which a delay as long makes half as quick.
   */
  private static final double CALL_SECONDS = 0.008;

  private static final double TASK_SECONDS = 0.05;

  /** About the time of a small write, which needs a few calls to the disk. */
  private static final double WRITE_SECONDS = 0.1;

  /**
   * A round trip rests on so many heartbeats, in each of which a quiet link has sent less than
   * this.
   */
  private static final int QUIET_BEATS = 5;

  private static final long QUIET_BYTES = 32 << 10;

  private static final class Evidence {
    final long incarnation;

    /** The moving average of its {@link #logShare}, less the typical one of the same moment. */
    double excess;

    /** From 0 to 1: how much recent work the share rests on. */
    double trust;

    WorkerPace latest = WorkerPace.UNKNOWN;

    /** The share of its processors that other workers have used. */
    double neighboursShare;

    boolean isCounted;
    long sentBytes;

    /** The heartbeats since its link last carried rows. */
    int quietBeats = QUIET_BEATS;

    boolean slow;

    Evidence(long incarnation) {
      this.incarnation = incarnation;
    }

    /** From 0 to 1: how much the latest heartbeat tells of its share. */
    double amount() {
      return Math.min(1, latest.wantedSeconds() / TELLING_SECONDS);
    }

    /** The logarithm of the share that its tasks got of the processor time that they wanted. */
    double logShare() {
      return amount() > 0
          ? Math.log(
              Math.clamp(
                  latest.obtainedSeconds() / latest.wantedSeconds() + neighboursShare,
                  LEAST_SHARE,
                  1))
          : 0;
    }

    void countLatest(double typicalLogShare) {
      if (!isCounted) {
        isCounted = true;
        excess +=
            RECENT_WEIGHT
                * amount()
                * (Math.max(LEAST_EXCESS, logShare() - typicalLogShare) - excess);
        trust = Math.min(1, TRUST_KEPT * trust + amount());
      }
    }
  }

  private record Typical(double reference, double wake, double roundTrip, double disk) {}

  private record Estimate(WorkerId worker, Evidence evidence, double speed, Cause cause) {}

  private final Map<WorkerId, Evidence> evidence = new TreeMap<>();
  private double typicalLogShare;
  private volatile Map<WorkerId, WorkerSpeed> speeds = Map.of();
  private volatile List<WorkerId> slowWorkers = List.of();

  void heard(WorkerId worker, long incarnation, WorkerLoad load) {
    Evidence known = evidence.get(worker);
    if (known == null || known.incarnation < incarnation) {
      known = new Evidence(incarnation);
      evidence.put(worker, known);
    }
    if (known.incarnation == incarnation) {
      known.latest = load.pace();
      long sent = load.activity().sentBytes() - known.sentBytes;
      boolean carriesRows = load.link().isBusy() || load.transferring() || sent > QUIET_BYTES;
      known.quietBeats = carriesRows ? 0 : Math.min(QUIET_BEATS, known.quietBeats + 1);
      known.sentBytes += sent;
      known.isCounted = false;
    }
  }

  /** Forgets the workers that no longer serve, and judges the others anew. */
  void estimate(ClusterTopology topology) {
    evidence.keySet().removeIf(worker -> !topology.serves(worker));
    noteNeighbours();
    List<Evidence> quick = evidence.values().stream().filter(it -> !it.slow).toList();
    if (quick.stream().mapToDouble(Evidence::amount).sum() >= LEAST_AMOUNT) {
      typicalLogShare = median(quick, Evidence::logShare, Evidence::amount);
    }
    evidence.values().forEach(each -> each.countLatest(typicalLogShare));
    Typical typical = typicalOf(quick);
    Map<String, List<WorkerId>> machines = new TreeMap<>();
    for (RegisteredWorker worker : topology.workers().values()) {
      if (evidence.containsKey(worker.id())) {
        machines.computeIfAbsent(worker.spec().machine(), _ -> new ArrayList<>()).add(worker.id());
      }
    }
    List<Estimate> estimates = new ArrayList<>();
    machines.values().forEach(workers -> estimates.addAll(estimateMachine(workers, typical)));
    estimates.sort(Comparator.comparingDouble(Estimate::speed).thenComparing(Estimate::worker));
    publish(estimates);
  }

  private void noteNeighbours() {
    Map<Long, Double> used = new HashMap<>();
    for (Evidence each : evidence.values()) {
      used.merge(each.latest.processors().id(), each.latest.processors().usedShare(), Double::sum);
    }
    for (Evidence each : evidence.values()) {
      WorkerPace.Processors own = each.latest.processors();
      each.neighboursShare = own.id() == 0 ? 0 : used.getOrDefault(own.id(), 0.0) - own.usedShare();
    }
  }

  /** As far as a worker has had no work of late, it is taken to fare like its machine. */
  private List<Estimate> estimateMachine(List<WorkerId> workers, Typical typical) {
    double trust = 0;
    double excess = 0;
    for (Evidence each : workers.stream().map(evidence::get).toList()) {
      trust += each.trust;
      excess += each.trust * each.excess;
    }
    double machineExcess = excess / Math.max(1, trust);
    List<Estimate> estimates = new ArrayList<>();
    for (WorkerId worker : workers) {
      Evidence own = Objects.requireNonNull(evidence.get(worker));
      double share = Math.exp(own.trust * own.excess + (1 - own.trust) * machineExcess);
      estimates.add(estimateWorker(worker, own, share, typical));
    }
    return estimates;
  }

  private static Estimate estimateWorker(
      WorkerId worker, Evidence own, double share, Typical typical) {
    WorkerPace pace = own.latest;
    double processor =
        pace.referenceSeconds() > 0 && typical.reference() > 0
            ? typical.reference() / pace.referenceSeconds()
            : 1;
    double waking = (CALL_SECONDS + typical.wake()) / (CALL_SECONDS + pace.wakeSeconds());
    // Heartbeats wait behind rows, even on a link without pressure. That is a queue, and not
    // slowness.
    double calling =
        own.quietBeats < QUIET_BEATS
            ? 1
            : (TASK_SECONDS + typical.roundTrip()) / (TASK_SECONDS + pace.roundTripSeconds());
    double computing = share * processor;
    double answering = Math.min(waking, calling) * Math.max(1, computing);
    // A quick processor shortens the rest of a write, but not its wait for the disk.
    double storing =
        (WRITE_SECONDS + typical.disk())
            / (WRITE_SECONDS / Math.max(1, computing) + pace.diskSeconds());
    double speed = Math.min(storing, Math.min(computing, answering));
    Cause cause;
    if (storing < Math.min(computing, answering)) {
      cause = Cause.DISK;
    } else if (computing <= answering) {
      cause = share <= processor ? Cause.CONTENTION : Cause.PROCESSOR;
    } else {
      cause = waking <= calling ? Cause.STALLS : Cause.NETWORK;
    }
    return new Estimate(worker, own, Math.clamp(speed, LEAST_SPEED, MOST_SPEED), cause);
  }

  private void publish(List<Estimate> slowestFirst) {
    Map<WorkerId, WorkerSpeed> judged = new HashMap<>();
    List<WorkerId> slow = new ArrayList<>();
    for (Estimate each : slowestFirst) {
      boolean isSlow =
          each.speed() < (each.evidence().slow ? SLOW_UNTIL : SLOW_BELOW)
              && 2 * (slow.size() + 1) < slowestFirst.size();
      if (isSlow != each.evidence().slow) {
        log(each, isSlow);
      }
      each.evidence().slow = isSlow;
      if (isSlow) {
        slow.add(each.worker());
      }
      judged.put(
          each.worker(),
          new WorkerSpeed(each.speed(), Optional.of(each.cause()).filter(_ -> isSlow)));
    }
    speeds = judged;
    slowWorkers = List.copyOf(slow);
  }

  private static void log(Estimate estimate, boolean isSlow) {
    System.getLogger(WorkerSpeedEstimator.class.getName())
        .log(
            System.Logger.Level.INFO,
            "worker %s is %s, at %d%% of the typical speed"
                .formatted(
                    estimate.worker(),
                    isSlow ? "slow since " + estimate.cause().description() : "quick again",
                    Math.round(100 * estimate.speed())));
  }

  private static Typical typicalOf(List<Evidence> quick) {
    return new Typical(
        median(
            quick,
            it -> it.latest.referenceSeconds(),
            it -> Math.signum(it.latest.referenceSeconds())),
        median(quick, it -> it.latest.wakeSeconds(), _ -> 1),
        median(quick, it -> it.latest.roundTripSeconds(), _ -> 1),
        median(quick, it -> it.latest.diskSeconds(), _ -> 1));
  }

  /** The weighted median, or the greater of two. It is zero if nothing has any weight. */
  private static double median(
      List<Evidence> all, ToDoubleFunction<Evidence> value, ToDoubleFunction<Evidence> weight) {
    double left = all.stream().mapToDouble(weight).sum() / 2;
    for (Evidence each : all.stream().sorted(Comparator.comparingDouble(value)).toList()) {
      left -= weight.applyAsDouble(each);
      if (left < 0) {
        return value.applyAsDouble(each);
      }
    }
    return 0;
  }

  WorkerSpeed speedOf(WorkerId worker) {
    return speeds.getOrDefault(worker, WorkerSpeed.TYPICAL);
  }

  List<WorkerId> slowWorkers() {
    return slowWorkers;
  }
}
