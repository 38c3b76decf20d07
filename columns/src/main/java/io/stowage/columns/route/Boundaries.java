package io.stowage.columns.route;

/**
 * Ascending numbers, possibly repeated, with a table over the span from the first to the last. A
 * search is needed only for a value in a bucket that one of them cuts.
 */
final class Boundaries {
  /** With 2^5 buckets for each boundary, few values land in a bucket that is cut. */
  private static final int SPARE_BITS = 5;

  private static final int MAX_BITS = 15;

  private final long[] boundaries;
  private final long origin;
  private final long end;
  private final int shift;

  /** The number of boundaries in earlier buckets; then the number of all. */
  private final int[] before;

  /** There must be at least one. */
  Boundaries(long[] boundaries) {
    this.boundaries = boundaries;
    origin = boundaries[0];
    end = boundaries[boundaries.length - 1];
    int bits = Math.min(bitLength(boundaries.length) + SPARE_BITS, MAX_BITS);
    shift = Math.max(bitLength(end - origin) - bits, 0);
    before = new int[bucket(end) + 2];
    for (long boundary : boundaries) {
      before[bucket(boundary) + 1]++;
    }
    for (int b = 1; b < before.length; b++) {
      before[b] += before[b - 1];
    }
  }

  /** For each value, how many boundaries are at or below it. */
  int[] countUpTo(long[] values) {
    int[] counts = new int[values.length];
    for (int i = 0; i < counts.length; i++) {
      int bucket = bucket(values[i]);
      int low = before[bucket];
      int high = before[bucket + 1];
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (boundaries[middle] <= values[i]) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      counts[i] = low;
    }
    return counts;
  }

  private int bucket(long value) {
    return (int) ((Math.min(Math.max(value, origin), end) - origin) >>> shift);
  }

  private static int bitLength(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
