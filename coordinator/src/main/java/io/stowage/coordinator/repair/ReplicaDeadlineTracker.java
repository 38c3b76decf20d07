package io.stowage.coordinator.repair;

import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.model.table.FileId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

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

  private final Duration deadline;
  private final Deque<Sample> recent = new ArrayDeque<>();
  private Sample expired = new Sample(Duration.ZERO, Long.MAX_VALUE, Long.MIN_VALUE);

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
      long oldest =
          repairs.repairs().stream()
              .mapToLong(repair -> repair.file().id().attempt())
              .min()
              .orElse(Long.MAX_VALUE);
      recent.add(new Sample(now, oldest, repairs.asOf()));
    }
    while (!recent.isEmpty() && now.minus(recent.getFirst().at()).compareTo(deadline) >= 0) {
      expired = recent.removeFirst();
    }
  }

  boolean isOverdue(FileId file) {
    return expired.oldestWaiting() <= file.attempt() && file.attempt() <= expired.newest();
  }
}
