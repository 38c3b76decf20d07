package io.stowage.worker.scheduler;

import io.stowage.model.access.BuiltInUsers;
import java.util.Comparator;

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
  static final int LEVELS = 8;

  /** Service counts for half as much after this time. */
  private static final double HALF_LIFE_NANOS = 1.5e9;

  /** The same for places, which are held for far longer than cores. */
  private static final double PLACE_HALF_LIFE_NANOS = 20e9;

  /** The system's own jobs get this many times less than a user's, and so never starve. */
  private static final int SYSTEM_HANDICAP = 16;

  private final DecayingService recent = new DecayingService(HALF_LIFE_NANOS);
  private final DecayingService lasting = new DecayingService(PLACE_HALF_LIFE_NANOS);
  private final int cores;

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

  /** For places. A job that goes without one moves up, since its service fades. */
  final Comparator<ScheduledTask> neediestFirst =
      Comparator.<ScheduledTask>comparingDouble(task -> lasting.ofUser(task.job))
          .thenComparingDouble(task -> lasting.ofLevel(task.job))
          .thenComparingLong(task -> task.job.attempt);

  FairShareOrder(int cores) {
    this.cores = cores;
  }

  void charge(ScheduledTask task, long nanos) {
    JobShare job = task.job;
    int weight = isSystem(job) ? SYSTEM_HANDICAP : 1;
    recent.add(job, nanos, weight);
    lasting.add(job, nanos, weight);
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
    recent.timePassed(nanos);
    lasting.timePassed(nanos);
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
    return recent.ofUser(task.job) + (isSystem(task.job) ? SHORT_NANOS : 0);
  }

  private double ofLevel(ScheduledTask task) {
    return recent.ofLevel(task.job);
  }

  private static boolean isSystem(JobShare job) {
    return job.user.equals(BuiltInUsers.SYSTEM);
  }
}
