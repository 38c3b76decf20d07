package io.stowage.worker.transfer;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * Notices within a round trip that a link is much slower than its windows suppose. A {@link
 * CongestionWindow} by itself shrinks by at most the bytes that pass through it, so one of 10 MB
 * takes ten seconds to fit a link of 1 MB/s. Not safe for several threads.
 */
final class LinkSpeedMeter {
  /** A slow link may pass so much at once, and the delay of less says nothing about its speed. */
  private static final long BURST_BYTES = 160 << 10;

  private static final long LATE_NANOS = 2 * CongestionWindow.TARGET_DELAY.toNanos();

  /** For so long, one fast delivery shows that late ones were not the link's fault. */
  private static final long BEST_MEMORY_NANOS = 1_500_000_000L;

  /** 40 MB/s. Above it, windows adapt quickly by themselves. */
  private static final double FAST_BYTES_PER_NANO = 0.04;

  private static final long SLOW_MEMORY_NANOS = 10_000_000_000L;

  /** The recent deliveries that no later one has beaten, and so the fastest first. */
  private final Deque<Sample> fastest = new ArrayDeque<>();

  private OptionalLong slowAt = OptionalLong.empty();

  private record Sample(double bytesPerNano, long at) {}

  /**
   * One finished request.
   *
   * @param bytes its own, and those of the others that finished while it was in flight
   * @param bytesInFlight those of the requests that are still under way
   */
  record Delivery(long bytes, long bytesInFlight, long delayNanos) {}

  /** If the link is slow, returns the largest window that the recent deliveries justify. */
  OptionalLong observe(Delivery delivery, long now) {
    boolean late = delivery.delayNanos() > LATE_NANOS;
    if (delivery.bytes() + (late ? delivery.bytesInFlight() : 0) < BURST_BYTES) {
      return OptionalLong.empty();
    }
    double rate = (double) delivery.bytes() / Math.max(1, delivery.delayNanos());
    fastest.removeIf(older -> older.bytesPerNano() <= rate || now - older.at() > BEST_MEMORY_NANOS);
    fastest.add(new Sample(rate, now));
    double best = fastest.getFirst().bytesPerNano();
    if (!late || best > FAST_BYTES_PER_NANO) {
      return OptionalLong.empty();
    }
    slowAt = OptionalLong.of(now);
    return OptionalLong.of((long) (best * LATE_NANOS));
  }

  boolean wasSlowRecently(long now) {
    return slowAt.isPresent() && now - slowAt.getAsLong() < SLOW_MEMORY_NANOS;
  }
}
