package io.stowage.coordinator.run;

import java.time.Duration;

/**
 * The thresholds of a running job.
 *
 * @param hotKeyRows the fewest rows of one key that are worth splitting a join or an aggregate for
 * @param replicatedBytes the largest table that may be replicated
 * @param workerMemory what one job may count on at one worker
 * @param fan how many workers one may deal with in an exchange of few bytes, before relays step in
 * @param replanning how long a job may spend on new plans that it could do without
 */
public record Limits(
    long hotKeyRows, long replicatedBytes, long workerMemory, int fan, Duration replanning) {
  public static final long REPLICATED_BYTES = 256 << 20;

  public static Limits of(long workerMemory) {
    return new Limits(1 << 19, REPLICATED_BYTES, workerMemory, 64, Duration.ofMillis(500));
  }
}
