package io.stowage.coordinator.repair;

import java.time.Duration;

/**
 * How hard upkeep works.
 *
 * @param patience how long an absent worker keeps its place before its files are rebuilt elsewhere.
 *     A file that is down to one copy never waits.
 * @param copyDeadline how long a third copy may wait for spare capacity on the network
 * @param repairBytesPerSecond what one worker may send, and what it may take in
 * @param scrubBytesPerSecond what one worker may read
 * @param scrubPause between two passes over all tables
 */
public record Pace(
    Duration patience,
    Duration copyDeadline,
    long repairBytesPerSecond,
    long scrubBytesPerSecond,
    Duration scrubPause) {
  public static final int DEFAULT_COPY_DEADLINE_SECONDS = 3600;

  /** The usual pace, with this deadline. */
  public static Pace of(Duration copyDeadline) {
    return new Pace(
        Duration.ofSeconds(20), copyDeadline, 64 << 20, 8 << 20, Duration.ofSeconds(20));
  }

  static Duration timeFor(long bytes, long bytesPerSecond) {
    return Duration.ofMillis(bytes * 1000 / bytesPerSecond);
  }
}
