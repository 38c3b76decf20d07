package io.stowage.coordinator.membership;

/**
 * The bytes that jobs may send over slow links a second time, in order not to wait for a worker.
 *
 * <p>It is a small share of what those links have carried in about the last minute, and one repeat
 * gets only a part of it. So among many large jobs a small one can always leave a crowded worker,
 * while the jobs that fill the links themselves never add to them. Safe for many threads.
 */
final class RepeatAllowance {
  static final double SHARE = 0.02;

  private static final int PARTS = 5;
  private static final int REMEMBERED_HEARTBEATS = 60;

  /** A task's messages cost this much, however few its rows. */
  private static final long LEAST_BYTES = 4 << 10;

  private double left;

  /**
   * Notes one heartbeat of so many workers, with what it has sent over a slow link since its last.
   */
  synchronized void earn(long sentBytes, int workers) {
    left = left * (1 - 1.0 / (REMEMBERED_HEARTBEATS * Math.max(1, workers))) + SHARE * sentBytes;
  }

  synchronized boolean affords(long bytes) {
    return Math.max(LEAST_BYTES, bytes) <= left / PARTS;
  }

  /** Repeats that could not be avoided count too, but leave no debt. */
  synchronized void spend(long bytes) {
    left = Math.max(0, left - bytes);
  }
}
