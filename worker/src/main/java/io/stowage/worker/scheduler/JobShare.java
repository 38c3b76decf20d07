package io.stowage.worker.scheduler;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.scheduling.SchedulingClass;
import io.stowage.worker.thread.ThreadPriority;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The tasks of one job on one worker, and the service that they have had there. Only the scheduler
 * uses its fields, under its lock.
 */
public final class JobShare {
  final String user;
  final long attempt;
  final boolean isAwaited;
  final SchedulingClass scheduling;

  /** Whether it is the system's own, and no user waits for it. */
  final boolean isBackground;

  /** Is told the processor time of its tasks, in nanoseconds, on their threads. */
  final LongConsumer cpuAccount;

  /** Where {@link FairShareOrder} last placed it. */
  List<ServiceAccount> accounts = List.of();

  boolean isAtRisk;
  final Deque<ScheduledTask> queued = new ArrayDeque<>();

  /** How many of its tasks have a place. */
  int started;

  long serviceNanos;

  /** Its service since the last of its tasks ended, as they do between two stages. */
  long stageNanos;

  /** Whether that is little, so that it may use a place for short jobs although it is long. */
  boolean isInShortStage = true;

  boolean hasEndedStage;

  /** Zero for a short job, and one more each time that its service has grown eightfold. */
  volatile int level;

  /**
   * Of two jobs that are otherwise equal, an awaited one goes first (partitioning for other
   * workers, or a query of system tables), and then that with the lower {@code attempt}.
   */
  public JobShare(
      String user,
      long attempt,
      boolean isAwaited,
      SchedulingClass scheduling,
      LongConsumer cpuAccount) {
    this.scheduling = scheduling;
    this.cpuAccount = cpuAccount;
    this.isAwaited = isAwaited;
    this.user = user;
    this.attempt = attempt;
    this.isBackground =
        user.equals(BuiltInUsers.SYSTEM)
            && !scheduling.urgency().equals(SchedulingClass.AWAITED_BACKGROUND.urgency());
  }

  /** A job of the default pool, whose processor time nobody counts. */
  public JobShare(String user, long attempt, boolean isAwaited) {
    this(user, attempt, isAwaited, SchedulingClass.DEFAULT, _ -> {});
  }

  /** Any thread may ask. It only ever falls. */
  ThreadPriority priority() {
    return isBackground || (level > 0 && !isAwaited)
        ? ThreadPriority.LONG_WORK
        : ThreadPriority.SHORT_WORK;
  }
}
