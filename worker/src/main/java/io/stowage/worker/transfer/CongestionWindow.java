package io.stowage.worker.transfer;

import java.time.Duration;

/**
 * How many bytes one worker may have in flight, over all its connections together.
 *
 * <p>TCP limits each connection alone, and a hundred of them still overflow a link's queue. This
 * window is steered by delay: it grows while requests take less than {@link #TARGET_DELAY}, and
 * shrinks while they take longer. So it settles at what the link carries in that time, whatever the
 * link's speed and whoever shares it. At 100 Mbit/s that is 1.6 MB.
 */
final class CongestionWindow {
  /**
   * A link's queue holds about 100 ms. A longer target loses packets, and TCP then waits for
   * seconds.
   */
  static final Duration TARGET_DELAY = Duration.ofMillis(125);

  /** The part of the target that is for the peer's work. */
  private static final Duration USUAL_HOLD = Duration.ofMillis(25);

  static final long SMALLEST_BYTES = 192 << 10;

  /**
   * Added in each round trip, whatever the delay. Without it any division of a shared link is
   * stable, and a worker that once fell behind stays behind, with its whole stage waiting for it.
   */
  private static final long FAIRNESS_BYTES = 64 << 10;

  private static final long UNUSED_HALF_LIFE_NANOS = Duration.ofSeconds(1).toNanos();

  private final long largest;
  private final long initial;
  private long bytes;
  private long unusedNanos;

  CongestionWindow(long largest) {
    this.largest = largest;
    this.initial = Math.max(SMALLEST_BYTES, largest / 8);
    this.bytes = initial;
  }

  /** What counts of a request's time on a link that may be slow. */
  static long delayOf(long wholeNanos, long wireNanos) {
    return Math.min(wholeNanos, wireNanos + USUAL_HOLD.toNanos());
  }

  long bytes() {
    return bytes;
  }

  long largest() {
    return largest;
  }

  void shrinkTo(long most) {
    bytes = Math.min(bytes, Math.max(most, SMALLEST_BYTES));
  }

  /**
   * Halves the window, down to its initial size, for each second in which it was never full, as TCP
   * does (RFC 2861). The link may have become slow meanwhile, and what has left cannot be called
   * back. A link that is still quick doubles it again in each round trip.
   */
  void age(long nanos, boolean wasFull) {
    unusedNanos = wasFull ? 0 : unusedNanos + nanos;
    while (unusedNanos >= UNUSED_HALF_LIFE_NANOS && bytes > initial) {
      bytes = Math.max(initial, bytes / 2);
      unusedNanos -= UNUSED_HALF_LIFE_NANOS;
    }
  }

  /** Whether the link, and not the memory for messages, is what limits the window. */
  boolean isSmall() {
    return bytes < largest / 2;
  }

  /**
   * Learns from one finished request. Each moves the window by about its own size at most, so one
   * slow peer among many has little effect.
   *
   * @param wasFull whether the window was holding transfers back. If not, a quick answer says
   *     nothing about a larger window.
   */
  void observe(long requestBytes, long delayNanos, boolean wasFull) {
    double ratio = (double) delayNanos / TARGET_DELAY.toNanos();
    double change = ratio > 1 ? 1 / ratio - 1 : 1 - ratio;
    change += (double) FAIRNESS_BYTES / bytes;
    if (change > 0 && !wasFull) {
      return;
    }
    bytes = Math.clamp(bytes + (long) (change * requestBytes), SMALLEST_BYTES, largest);
  }
}
