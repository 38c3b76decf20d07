package io.stowage.catalog.rejoin;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * What a member's two clocks show, in milliseconds.
 *
 * @param uptime since this incarnation began, by the monotonic clock
 */
public record IncarnationTime(long uptime, long wall) {
  /** The clocks of an incarnation that begins now. */
  public static Supplier<IncarnationTime> startingNow() {
    long start = System.nanoTime();
    return () ->
        new IncarnationTime(
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start), System.currentTimeMillis());
  }
}
