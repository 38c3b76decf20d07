package io.stowage.coordinator.repair;

import java.time.Duration;

/**
 * The time limits and bandwidth limits of repair and scrubbing.
 *
 * @param patience how long a dead worker stays in its copysets before its files are rebuilt
 *     elsewhere. A file that is down to one replica never waits.
 * @param copyDeadline how long a third replica may wait for spare capacity on the network
 * @param repairBytesPerSecond how much one worker may send, and how much it may receive
 * @param scrubBytesPerSecond how much one worker may read
 * @param scrubPause the pause between two passes over all tables
 */
public record RepairSettings(
    Duration patience,
    Duration copyDeadline,
    long repairBytesPerSecond,
    long scrubBytesPerSecond,
    Duration scrubPause) {
  public static final int DEFAULT_COPY_DEADLINE_SECONDS = 3600;

  /** The default settings, with this deadline. */
  public static RepairSettings of(Duration copyDeadline) {
    return new RepairSettings(
        Duration.ofSeconds(20), copyDeadline, 64 << 20, 8 << 20, Duration.ofSeconds(20));
  }

  static Duration timeFor(long bytes, long bytesPerSecond) {
    return Duration.ofMillis(bytes * 1000 / bytesPerSecond);
  }
}
