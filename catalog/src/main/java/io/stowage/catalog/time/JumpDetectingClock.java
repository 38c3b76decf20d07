package io.stowage.catalog.time;

import java.time.Duration;
import java.time.InstantSource;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * One member's reading of the time. It checks the wall clock against the monotonic clock, so that a
 * jump is noticed even if all members share one machine. After a jump the bounds take in both the
 * old time and the new, until the clock jumps back or has disagreed for a day.
 */
public final class JumpDetectingClock {
  private static final long PROBATION_MS = Duration.ofHours(24).toMillis();

  /** A smaller difference is ordinary drift. */
  private static final long JUMP_MS = 1000;

  private final InstantSource wall;
  private final LongSupplier monotonicMillis;

  /** How far the wall clock is trusted to be ahead of the monotonic one. */
  private long offset;

  /** The monotonic clock when a jump was first seen. */
  private OptionalLong jumpedAt = OptionalLong.empty();

  public JumpDetectingClock(InstantSource wall, LongSupplier monotonicMillis) {
    this.wall = wall;
    this.monotonicMillis = monotonicMillis;
    offset = wall.millis() - monotonicMillis.getAsLong();
  }

  public synchronized CatalogTime read() {
    long monotonic = monotonicMillis.getAsLong();
    long shown = wall.millis();
    long expected = monotonic + offset;
    if (Math.abs(shown - expected) < JUMP_MS) {
      jumpedAt = OptionalLong.empty();
    } else if (jumpedAt.isEmpty()) {
      jumpedAt = OptionalLong.of(monotonic);
    } else if (monotonic - jumpedAt.getAsLong() > PROBATION_MS) {
      offset = shown - monotonic;
      jumpedAt = OptionalLong.empty();
    }
    return new CatalogTime(shown, Math.min(shown, expected), Math.max(shown, expected));
  }
}
