package io.stowage.coordinator.membership;

import java.util.Arrays;

/**
 * The recent gaps between each worker's heartbeats, over all workers, in ticks. They tell how late
 * a heartbeat may be on this cluster although nothing is wrong. Not safe for several threads.
 */
final class HeartbeatGaps {
  /** Longer gaps were real pauses, which must not make the next one harder to notice. */
  private static final int LONGEST_COUNTED = 12;

  private static final double UNUSUAL_SHARE = 0.03;

  /** With this, a gap counts for about ten seconds. */
  private static final double KEPT_AT_EACH_TICK = 0.975;

  /** The late heartbeats of one worker alone are no habit of the cluster. */
  private static final double FEWEST_UNUSUAL = 2;

  private final double[] counts = new double[LONGEST_COUNTED + 1];

  void add(long ticks) {
    if (ticks <= LONGEST_COUNTED) {
      counts[(int) ticks]++;
    }
  }

  void tick() {
    Arrays.setAll(counts, gap -> KEPT_AT_EACH_TICK * counts[gap]);
  }

  /** The gap that only a few exceed. */
  int longestUsual() {
    double unusual = Math.max(FEWEST_UNUSUAL, UNUSUAL_SHARE * Arrays.stream(counts).sum());
    int gap = LONGEST_COUNTED;
    for (double longer = counts[gap]; gap > 0 && longer <= unusual; longer += counts[gap]) {
      gap--;
    }
    return gap;
  }
}
