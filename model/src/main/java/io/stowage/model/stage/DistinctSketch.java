package io.stowage.model.stage;

import java.util.List;

/**
 * A HyperLogLog sketch of some values' distinct count, with a standard error of 4.6%.
 *
 * @param ranks for each bucket of the values' hashes, one more than the most leading zeros that any
 *     had after the bucket's own bits; zero if there were none
 */
public record DistinctSketch(ImmutableBytes ranks) {
  public static final int LOG_BUCKETS = 9;
  public static final int BUCKETS = 1 << LOG_BUCKETS;

  public static DistinctSketch union(List<DistinctSketch> parts) {
    byte[] greatest = new byte[BUCKETS];
    for (DistinctSketch part : parts) {
      byte[] ranks = part.ranks.toArray();
      for (int bucket = 0; bucket < ranks.length; bucket++) {
        greatest[bucket] = (byte) Math.max(greatest[bucket], ranks[bucket]);
      }
    }
    return new DistinctSketch(ImmutableBytes.copyOf(greatest));
  }

  public long estimate() {
    return estimate(ranks.toArray());
  }

  /** Ertl's estimator, for any number of buckets. It needs no separate rule for small counts. */
  public static long estimate(byte[] ranks) {
    double buckets = ranks.length;
    double sum = 0;
    int empty = ranks.length;
    for (byte rank : ranks) {
      if (rank > 0) {
        sum += 1.0 / (1L << rank);
        empty--;
      }
    }
    return empty == ranks.length
        ? 0
        : Math.round(
            buckets * buckets / (2 * Math.log(2)) / (sum + buckets * sigma(empty / buckets)));
  }

  /** The series x + x^2 + 2x^4 + 4x^8 + ..., for an x below one. */
  private static double sigma(double x) {
    double sum = x;
    for (double power = x * x, factor = 1; power > 0; power *= power, factor *= 2) {
      sum += power * factor;
    }
    return sum;
  }
}
