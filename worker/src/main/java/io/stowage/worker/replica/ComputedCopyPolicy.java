package io.stowage.worker.replica;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.worker.transfer.LinkPressure;

/**
 * Decides whether replicas are computed or sent. The writer judges its link, and each holder its
 * own cores.
 *
 * <p>Suppose that a task took 0.2 s to write 3 MB, and workers have one core. Computing a replica
 * is then as good as a link of 15 MB/s, so it is chosen if the link is full and not several times
 * as fast.
 */
public record ComputedCopyPolicy(ComputedCopyMode mode, LinkPressure pressure, int cores) {
  /** The request itself takes a few kilobytes. */
  private static final long FEWEST_BYTES = 16 << 10;

  private static final long FEWEST_BACKGROUND_BYTES = 8 << 20;

  /** A task uses one core, so it may take this many times as long as an empty link would. */
  private static final int MOST_CORES_COUNTED = 8;

  /**
   * Other jobs wait for a full link, and nothing waits for an idle core, whose time is worth this
   * many times less.
   */
  private static final int IDLE_CORE_DISCOUNT = 8;

  /** A busy writer's holders may be idle, or become so, and they decline if they are not. */
  private static final int BUSY_CORE_DISCOUNT = 3;

  /**
   * The policy for a task that reads so many bytes for this user. Nobody waits for the system's
   * jobs, so their large copies are left to any holder that has cores to spare.
   */
  ComputedCopyPolicy forTask(String user, long inputBytes) {
    return mode == ComputedCopyMode.AUTO
            && user.equals(BuiltInUsers.SYSTEM)
            && inputBytes >= FEWEST_BACKGROUND_BYTES
        ? new ComputedCopyPolicy(ComputedCopyMode.ALWAYS, pressure, cores)
        : this;
  }

  /** Whether a task would be worth computing if it were quick. */
  boolean savesTheLink() {
    return mode == ComputedCopyMode.ALWAYS || (mode == ComputedCopyMode.AUTO && pressure.isLimit());
  }

  boolean pays(long taskNanos, long unsentBytes) {
    double computingSeconds =
        taskNanos
            / 1e9
            / Math.min(cores, MOST_CORES_COUNTED)
            / (pressure.coresAreMostlyIdle() ? IDLE_CORE_DISCOUNT : BUSY_CORE_DISCOUNT);
    return mode == ComputedCopyMode.ALWAYS
        || (unsentBytes >= FEWEST_BYTES
            && computingSeconds < unsentBytes / pressure.bytesPerSecond());
  }

  boolean hasCoresToSpare() {
    return mode == ComputedCopyMode.ALWAYS || pressure.coresAreIdle();
  }
}
