package io.stowage.coordinator.repair;

import com.google.common.collect.Comparators;
import java.time.Duration;

/**
 * The time limits and bandwidth limits of repair and scrubbing.
 *
 * @param patience how long a dead worker stays in its copysets at least, before its files are
 *     rebuilt elsewhere. A file that is down to one replica never waits.
 * @param copyDeadline how long a third replica may wait for spare capacity on the network
 * @param bytesInFlight the most that one worker may have been told to send, and to receive. More is
 *     ordered as copies end, so the links set the pace.
 * @param scrubBytesPerSecond how much one worker may read
 * @param scrubPause the pause between two passes over all tables
 */
public record RepairSettings(
    Duration patience,
    Duration copyDeadline,
    long bytesInFlight,
    long scrubBytesPerSecond,
    Duration scrubPause) {
  public static final int DEFAULT_COPY_DEADLINE_SECONDS = 3600;

  /** About what a repair moves on twenty slow links. */
  private static final long BYTES_PER_SECOND_OF_PATIENCE = 250_000_000;

  /** Long enough for a machine to reboot. */
  private static final Duration LONGEST_PATIENCE = Duration.ofMinutes(5);

  /** The default settings, with this deadline. */
  public static RepairSettings of(Duration copyDeadline) {
    return new RepairSettings(
        Duration.ofSeconds(20), copyDeadline, 64 << 20, 8 << 20, Duration.ofSeconds(20));
  }

  /**
   * How long to wait for absent workers that hold so much. Waiting is worth about as long as
   * rebuilding would take.
   */
  public Duration patienceFor(long bytes) {
    return Comparators.max(
        patience,
        Comparators.min(
            patience.plus(timeFor(bytes, BYTES_PER_SECOND_OF_PATIENCE)), LONGEST_PATIENCE));
  }

  static Duration timeFor(long bytes, long bytesPerSecond) {
    return Duration.ofMillis(bytes * 1000 / bytesPerSecond);
  }
}
