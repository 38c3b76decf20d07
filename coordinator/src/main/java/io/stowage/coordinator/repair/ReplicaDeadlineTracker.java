package io.stowage.coordinator.repair;

import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.table.FileId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ToLongFunction;

/**
 * Tells which missing copies have waited for spare capacity as long as they may.
 *
 * <p>Files carry no time, but the numbers of the attempts that wrote them rise. So it is enough to
 * note, now and then, the oldest attempt that lacks a copy and the newest that exists. If an hour
 * ago those were 500 and 900, then a file of attempt 700 is overdue. One of attempt 950 is younger
 * than an hour, and one of attempt 100 has lost its copy since.
 */
final class ReplicaDeadlineTracker {
  private static final int SAMPLES_PER_DEADLINE = 100;

  private static final int RECALLED_SAMPLES = 10;

  private final Duration deadline;
  private final Deque<Sample> recent = new ArrayDeque<>();
  private Sample expired = new Sample(Duration.ZERO, Long.MAX_VALUE, Long.MIN_VALUE);

  private boolean knowsThePast;

  private record Sample(Duration at, long oldestWaiting, long newest) {}

  ReplicaDeadlineTracker(Duration deadline) {
    this.deadline = deadline;
  }

  /** Whether a sample taken now would be kept. Times are those of any steady clock. */
  boolean needsSample(Duration now) {
    return recent.isEmpty()
        || now.minus(recent.getLast().at()).compareTo(deadline.dividedBy(SAMPLES_PER_DEADLINE))
            >= 0;
  }

  void observe(ReplicaRepairList repairs, Duration now) {
    if (needsSample(now)) {
      recent.add(new Sample(now, oldestOf(repairs), repairs.asOf()));
    }

    while (!recent.isEmpty() && now.minus(recent.getFirst().at()).compareTo(deadline) >= 0) {
      expired = recent.removeFirst();
      knowsThePast = true;
    }
  }

  /**
   * Makes up, once, for the samples from before this process started. A copy that is missing now is
   * taken to have been missing since its file was written.
   *
   * @param newestAgo gives a number that no attempt had exceeded so long ago
   */
  void recall(ReplicaRepairList repairs, Duration now, ToLongFunction<Duration> newestAgo) {
    Duration step = deadline.dividedBy(RECALLED_SAMPLES);
    for (int i = 0; i < RECALLED_SAMPLES && !knowsThePast; i++) {
      // It is dated a step early, so that no file waits too long.
      Duration at = now.minus(step.multipliedBy(i + 1L));
      if (recent.isEmpty() || at.compareTo(recent.getFirst().at()) < 0) {
        recent.addFirst(
            new Sample(at, oldestOf(repairs), newestAgo.applyAsLong(step.multipliedBy(i))));
      }
    }
    knowsThePast = true;
  }

  private static long oldestOf(ReplicaRepairList repairs) {
    return repairs.repairs().stream()
        .mapToLong(repair -> repair.file().id().attempt())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  boolean isOverdue(FileId file) {
    return expired.oldestWaiting() <= file.attempt() && file.attempt() <= expired.newest();
  }
}
