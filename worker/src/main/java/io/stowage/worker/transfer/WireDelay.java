package io.stowage.worker.transfer;

/**
 * Judges whether one direction of a link has a queue. Transfers also pile up behind full cores and
 * disks, and an I/O thread that has no core makes some of them seem late on the wire. But only a
 * full link makes nearly all of them late there, for much of their time. So each delay on the wire
 * is weighted by its share of the whole, and the mean is geometric: a few quick ones pull it far
 * down. Not safe for several threads.
 */
final class WireDelay {
  private static final double SHORTEST_MILLIS = 2;
  private static final double SHORT_MILLIS = 4;
  private static final double LONG_MILLIS = 40;
  private static final double LONGEST_MILLIS = 1000;
  private static final double CONCLUSIVE_MILLIS = 500;
  private static final double LARGEST_WEIGHT = 0.25;

  /** A smaller request counts for less, since a slow link passes it quickly. */
  private static final double FULL_WEIGHT_BYTES = 64 << 10;

  /** A full link spaces its answers out. Late ones that come together have met the same pause. */
  private static final double FULL_WEIGHT_GAP_NANOS = 25e6;

  private double logMillis = Math.log(SHORT_MILLIS * LONG_MILLIS) / 2;
  private long observedAt;
  private boolean isShort;
  private boolean isLong;

  WireDelay(long now) {
    observedAt = now;
  }

  void observe(long bytes, long wholeNanos, long wireNanos, long now) {
    double millis = weightedMillis(wholeNanos, wireNanos);
    double change = Math.log(Math.clamp(millis, SHORTEST_MILLIS, LONGEST_MILLIS)) - logMillis;
    double weight = LARGEST_WEIGHT * Math.min(1, bytes / FULL_WEIGHT_BYTES);
    if (change > 0) {
      weight *= Math.min(1, (now - observedAt) / FULL_WEIGHT_GAP_NANOS);
    }
    observedAt = now;
    logMillis += weight * change;
    double mean = Math.exp(logMillis);
    if (mean < SHORT_MILLIS || mean > LONG_MILLIS) {
      isLong = mean > LONG_MILLIS;
      isShort = !isLong;
    }
  }

  /**
   * For an answer that was late while no other was fast. If it was very late, that settles it: on a
   * link that has just become slow the next ones take seconds, and a few quick ones undo a mistake.
   */
  void observeSlowDelivery(long wholeNanos, long wireNanos) {
    if (weightedMillis(wholeNanos, wireNanos) > CONCLUSIVE_MILLIS) {
      logMillis = Math.max(logMillis, Math.log(2 * LONG_MILLIS));
      isLong = true;
      isShort = false;
    }
  }

  private static double weightedMillis(long wholeNanos, long wireNanos) {
    return wireNanos / 1e6 * wireNanos / Math.max(1.0, (double) wholeNanos);
  }

  /** Each verdict lasts until the other is reached. For the first few requests neither holds. */
  boolean isShort() {
    return isShort;
  }

  boolean isLong() {
    return isLong;
  }
}
