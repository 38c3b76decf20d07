package io.stowage.worker.replica;

import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Judges how late the replicas of some new files are, the writer's own included. Not safe for
 * several threads.
 *
 * <p>A replica is measured against the first one that was synced. Say that this took 10 ms, and
 * that chunks are usually answered in 20 ms. A target is then overdue once it has accepted nothing
 * that was sent to it in the last 1.12 s. If both take half a second, as when all disks are busy,
 * it has 5 s. So a load that slows all workers alike causes no further copies.
 */
final class CopyDelays {
  /** From the best to the worst. */
  enum Delay {
    NONE,

    /** Enough to turn to a member of the copyset, which needs its copy anyway. */
    STALLED,

    /** The coordinators call the worker slow or silent. */
    LAGGING,

    /** Enough to pay for a further copy, whatever the coordinators say. */
    OVERDUE;

    boolean exceeds(Delay other) {
      return compareTo(other) > 0;
    }
  }

  private static final long STALL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int TIMES_THE_USUAL = 4;

  /** About 30 Mbit/s. */
  private static final long SLOW_NANOS_PER_BYTE = 250;

  private final ReplicaSender sender;
  private final long bytes;
  private final long startedAt = System.nanoTime();
  private final Map<WorkerId, Long> awaitedSince = new HashMap<>();
  private OptionalLong firstSyncNanos = OptionalLong.empty();

  /** {@code bytes} counts all files that are sent and synced together with these. */
  CopyDelays(ReplicaSender sender, long bytes) {
    this.sender = sender;
    this.bytes = bytes;
  }

  /** Notes that the job waits for a transfer or a computation from now on. */
  void awaited(WorkerId target) {
    awaitedSince.put(target, System.nanoTime());
  }

  void ended(WorkerId target) {
    awaitedSince.remove(target);
  }

  /** Notes that some worker has synced the files. */
  void synced() {
    if (firstSyncNanos.isEmpty()) {
      firstSyncNanos = OptionalLong.of(System.nanoTime() - startedAt);
    }
  }

  /** The delay of the writer's own sync, while that has not ended. */
  Delay ofWriter() {
    long waited = System.nanoTime() - startedAt;
    if (firstSyncNanos.isEmpty()
        || waited <= STALL_NANOS + TIMES_THE_USUAL * firstSyncNanos.getAsLong()) {
      return Delay.NONE;
    }
    return isOverdue(waited) ? Delay.OVERDUE : Delay.STALLED;
  }

  Delay of(WorkerId target) {
    return isOverdue(nanosWithoutProgress(target)) ? Delay.OVERDUE : ofWorker(target);
  }

  /** Leaves out for how long these files have waited for it. */
  Delay ofWorker(WorkerId target) {
    if (sender.isLagging(target)) {
      return Delay.LAGGING;
    }
    return sender.isStalled(target) ? Delay.STALLED : Delay.NONE;
  }

  /** Whether a worker that lags has had the time in which a quick one takes a small copy. */
  boolean hasLaggedForAWhile(WorkerId target) {
    return sender.isLagging(target) && System.nanoTime() - startedAt > PATIENCE_NANOS / 2;
  }

  /** A member that computes its replica shows no progress, and so gets more time. */
  boolean hasComputedForTooLong(WorkerId member) {
    return isOverdue(nanosWithoutProgress(member) - PATIENCE_NANOS / 2);
  }

  private long nanosWithoutProgress(WorkerId target) {
    Long since = awaitedSince.get(target);
    return since == null
        ? 0
        : Math.min(System.nanoTime() - since, sender.ageOfNewestAcceptedChunk(target));
  }

  /** On a busy link, another transfer would only add to the congestion. */
  private boolean isOverdue(long waited) {
    return waited > PATIENCE_NANOS
        && firstSyncNanos.isPresent()
        && waited
            > PATIENCE_NANOS
                + bytes * SLOW_NANOS_PER_BYTE
                + TIMES_THE_USUAL * (firstSyncNanos.getAsLong() + sender.usualChunkNanos())
        && !sender.linkIsBusy();
  }
}
