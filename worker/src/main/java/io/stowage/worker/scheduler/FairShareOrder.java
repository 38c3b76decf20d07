package io.stowage.worker.scheduler;

import io.stowage.model.scheduling.SchedulingClass;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Decides whose turn it is. Time is divided in five steps, and at each the group with the least
 * recent service for its weight goes first:
 *
 * <ol>
 *   <li>Pools, by their shares. The system's own jobs are a pool with very little.
 *   <li>The jobs that might miss their deadlines, and the others.
 *   <li>Users, equally.
 *   <li>A user's priorities.
 *   <li>Levels of service so far, equally. Within a level the oldest job goes first.
 * </ol>
 *
 * <p>Say that Ann has two jobs that have each run for minutes, and Bob sends a small one. He has
 * had no recent service, so he takes the cores at once. If his job goes on, they soon get half
 * each. Ann's older job gets all of her half, and so ends before the other. A small job of her own
 * would be on level 0, and would pass both.
 */
final class FairShareOrder {
  /** A task keeps its core until it is this far ahead of another, so two swap after twice this. */
  static final long MARGIN_NANOS = 25_000_000;

  /** A job is short until it has had this much of each core. */
  private static final long SHORT_NANOS = 250_000_000;

  private static final long SHORT_STAGE_NANOS = 4_000_000_000L;

  private static final int LEVEL_FACTOR = 8;
  private static final int LEVELS = 8;

  /** Service counts for half as much after this time. */
  private static final double HALF_LIFE_NANOS = 1.5e9;

  /** The same for places, which are held for far longer than cores. */
  private static final double PLACE_HALF_LIFE_NANOS = 20e9;

  /** A group that yields to another gets this many times less, and so never starves. */
  private static final int HANDICAP = 16;

  private static final int POOL = 0;
  private static final int RISK = 1;
  private static final int PRIORITY = 3;
  private static final int STEPS = 5;

  private record PoolKey(String name, long share) {}

  private final ServiceAccount root = new ServiceAccount();
  private final int cores;
  private final InstantSource clock;
  private Instant now;
  private long undecayedNanos;

  /** The mean share of the pools, weighted by their service. Only the ratios of shares count. */
  private double usualShare = 1;

  /**
   * Small differences of service do not count, so that a started task is not left for a new one.
   */
  final Comparator<ScheduledTask> bestFirst =
      Comparator.comparing(ScheduledTask::getsOnlyIdleCores)
          .thenComparing(byService(ServiceAccount::recentNanos, MARGIN_NANOS))
          .thenComparing(task -> task.state == ScheduledTask.State.QUEUED)
          .thenComparingInt(task -> task.job.level)
          .thenComparing(task -> !task.job.isAwaited)
          .thenComparingLong(task -> task.job.attempt);

  /** For places. A job that goes without one moves up, since its service fades. */
  final Comparator<ScheduledTask> neediestFirst =
      byService(ServiceAccount::lastingNanos, 1).thenComparingLong(task -> task.job.attempt);

  FairShareOrder(int cores, InstantSource clock) {
    this.cores = cores;
    this.clock = clock;
    this.now = clock.instant();
  }

  void charge(ScheduledTask task, long nanos) {
    JobShare job = task.job;
    accountsOf(job).forEach(account -> account.add(nanos));
    task.ranNanos += nanos;
    job.serviceNanos += nanos;
    job.stageNanos += nanos;
    job.isInShortStage = job.stageNanos < SHORT_STAGE_NANOS * cores;
    int level = 0;
    for (long units = job.serviceNanos / (SHORT_NANOS * cores);
        units > 0 && level < LEVELS - 1;
        units /= LEVEL_FACTOR) {
      level++;
    }
    if (level != job.level) {
      job.level = level;
      job.accounts = List.of();
    }
  }

  void timePassed(long nanos) {
    undecayedNanos += nanos;
    if (undecayedNanos >= MARGIN_NANOS) {
      root.decay(
          Math.pow(0.5, undecayedNanos / HALF_LIFE_NANOS),
          Math.pow(0.5, undecayedNanos / PLACE_HALF_LIFE_NANOS));
      undecayedNanos = 0;
      now = clock.instant();
      double recent = 0;
      double timesShare = 0;
      for (Object key : root.keys()) {
        if (key instanceof PoolKey pool) {
          recent += root.child(key).recentNanos();
          timesShare += root.child(key).recentNanos() * pool.share();
        }
      }
      usualShare = recent > 0 ? timesShare / recent : 1;
    }
  }

  /** Whether a running task should give its core to a waiting one. */
  boolean shouldReplace(ScheduledTask running, ScheduledTask waiting) {
    if (running.getsOnlyIdleCores() != waiting.getsOnlyIdleCores()) {
      return running.getsOnlyIdleCores();
    }
    for (int step = 0; step < STEPS; step++) {
      ServiceAccount own = accountsOf(running.job).get(step);
      ServiceAccount other = accountsOf(waiting.job).get(step);
      if (!own.equals(other)) {
        return weighed(running.job, step, own.recentNanos())
            >= weighed(waiting.job, step, other.recentNanos()) + MARGIN_NANOS;
      }
    }
    return false;
  }

  boolean isOfNeedierPool(ScheduledTask one, ScheduledTask other) {
    return weighed(one.job, POOL, accountsOf(one.job).getFirst().lastingNanos())
        < weighed(other.job, POOL, accountsOf(other.job).getFirst().lastingNanos());
  }

  private Comparator<ScheduledTask> byService(
      ToDoubleFunction<ServiceAccount> service, long grain) {
    return (one, other) -> {
      List<ServiceAccount> first = accountsOf(one.job);
      List<ServiceAccount> second = accountsOf(other.job);
      int order = 0;
      for (int step = 0; step < STEPS && order == 0; step++) {
        order =
            Long.compare(
                (long) (weighed(one.job, step, service.applyAsDouble(first.get(step))) / grain),
                (long) (weighed(other.job, step, service.applyAsDouble(second.get(step))) / grain));
      }
      return order;
    };
  }

  /** A group that yields also starts behind, so it takes no core from a job that has just come. */
  private double weighed(JobShare job, int step, double nanos) {
    double behind = 2.0 * MARGIN_NANOS;
    return switch (step) {
      case POOL ->
          job.isBackground
              ? SHORT_NANOS + HANDICAP * nanos
              : nanos * usualShare / job.scheduling.share();
      case RISK -> job.isAtRisk ? nanos / HANDICAP : behind + nanos;
      case PRIORITY ->
          switch (job.scheduling.urgency().priority()) {
            case HIGH -> nanos / HANDICAP;
            case NORMAL -> behind + nanos;
            case LOW -> 2 * behind + HANDICAP * nanos;
          };
      default -> nanos;
    };
  }

  /** The job's account at each step. */
  private List<ServiceAccount> accountsOf(JobShare job) {
    boolean isAtRisk = job.scheduling.isAtRisk(now);
    if (job.accounts.isEmpty() || job.accounts.getLast().isForgotten || isAtRisk != job.isAtRisk) {
      SchedulingClass turn = job.scheduling;
      ServiceAccount pool =
          root.child(job.isBackground ? job.user : new PoolKey(turn.pool(), turn.share()));
      ServiceAccount risk = pool.child(isAtRisk);
      ServiceAccount user = risk.child(job.user);
      ServiceAccount priority = user.child(turn.urgency().priority());
      job.isAtRisk = isAtRisk;
      job.accounts = List.of(pool, risk, user, priority, priority.child(job.level));
    }
    return job.accounts;
  }
}
