package io.stowage.worker.scheduler;

import io.stowage.model.access.BuiltInUsers;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides whose turn it is. The user with the least recent service goes first. Each user's jobs are
 * sorted into levels by their service so far, and the levels share that user's time in the same
 * way. Within a level the oldest job goes first.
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

  private static final int LEVEL_FACTOR = 8;
  private static final int LEVELS = 8;

  /** Service counts for half as much after this time. */
  private static final double HALF_LIFE_NANOS = 1.5e9;

  /** The system's own jobs get this many times less than a user's, and so never starve. */
  private static final int SYSTEM_HANDICAP = 16;

  private final Map<String, RecentService> users = new HashMap<>();
  private final RecentService none = new RecentService();
  private final int cores;
  private long undecayedNanos;

  private static final class RecentService {
    private double total;
    private final double[] byLevel = new double[LEVELS];
  }

  /**
   * Small differences of service do not count, so that a started task is not left for a new one.
   */
  final Comparator<ScheduledTask> bestFirst =
      Comparator.comparing(ScheduledTask::overstays)
          .thenComparingLong(task -> (long) (ofUser(task) / MARGIN_NANOS))
          .thenComparingLong(task -> (long) (ofLevel(task) / MARGIN_NANOS))
          .thenComparing(task -> task.state == ScheduledTask.State.QUEUED)
          .thenComparingInt(task -> task.job.level)
          .thenComparing(task -> !task.job.isAwaited)
          .thenComparingLong(task -> task.job.attempt);

  FairShareOrder(int cores) {
    this.cores = cores;
  }

  void charge(ScheduledTask task, long nanos) {
    JobShare job = task.job;
    RecentService recent = users.computeIfAbsent(job.user, _ -> new RecentService());
    recent.total += (double) nanos * (isSystem(job) ? SYSTEM_HANDICAP : 1);
    recent.byLevel[job.level] += (double) nanos;
    task.ranNanos += nanos;
    job.serviceNanos += nanos;
    job.level = 0;
    for (long units = job.serviceNanos / (SHORT_NANOS * cores);
        units > 0 && job.level < LEVELS - 1;
        units /= LEVEL_FACTOR) {
      job.level++;
    }
  }

  void timePassed(long nanos) {
    undecayedNanos += nanos;
    if (undecayedNanos >= MARGIN_NANOS) {
      double kept = Math.pow(0.5, undecayedNanos / HALF_LIFE_NANOS);
      undecayedNanos = 0;
      for (RecentService recent : users.values()) {
        recent.total *= kept;
        for (int level = 0; level < LEVELS; level++) {
          recent.byLevel[level] *= kept;
        }
      }
      users.values().removeIf(recent -> recent.total < MARGIN_NANOS / 100.0);
    }
  }

  /** Whether a running task should give its core to a waiting one. */
  boolean shouldReplace(ScheduledTask running, ScheduledTask waiting) {
    if (running.overstays() != waiting.overstays()) {
      return running.overstays();
    }
    return running.job.user.equals(waiting.job.user)
        ? ofLevel(running) >= ofLevel(waiting) + MARGIN_NANOS
        : ofUser(running) >= ofUser(waiting) + MARGIN_NANOS;
  }

  /** The system's jobs start behind, so they do not take a core from a user who has just come. */
  private double ofUser(ScheduledTask task) {
    return users.getOrDefault(task.job.user, none).total + (isSystem(task.job) ? SHORT_NANOS : 0);
  }

  private double ofLevel(ScheduledTask task) {
    return users.getOrDefault(task.job.user, none).byLevel[task.job.level];
  }

  private static boolean isSystem(JobShare job) {
    return job.user.equals(BuiltInUsers.SYSTEM);
  }
}
