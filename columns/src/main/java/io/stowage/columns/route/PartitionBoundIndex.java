package io.stowage.columns.route;

import java.util.Arrays;

/**
 * Finds a value's position among ascending partition bounds, which may repeat. The range from the
 * first bound to the last is divided into equal buckets, and a table gives the bounds in each. A
 * binary search is needed only in a bucket that holds several bounds.
 */
public final class PartitionBoundIndex {
  /** With 2^5 buckets for each bound, few values fall into a bucket that holds one. */
  private static final int SPARE_BITS = 5;

  private static final int MAX_BITS = 15;

  /** Vector instructions compare with so many bounds in less time than one lookup takes. */
  private static final int FEW_BOUNDS = 15;

  private final long[] boundaries;
  private final long origin;
  private final long end;
  private final int shift;

  /**
   * For each bucket, the number of bounds in earlier buckets. The last element is the number of all
   * bounds.
   */
  private final int[] before;

  /** There must be at least one bound. */
  public PartitionBoundIndex(long[] boundaries) {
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
  public int[] countUpTo(long[] values) {
    return countUpTo(values, values.length, new int[values.length]);
  }

  /** Likewise for the first {@code rows} values. Returns {@code counts}. */
  public int[] countUpTo(long[] values, int rows, int[] counts) {
    if (boundaries.length > FEW_BOUNDS) {
      return lookUp(values, rows, counts);
    }
    Arrays.fill(counts, 0, rows, boundaries.length);
    for (long boundary : boundaries) {
      subtractIfLess(values, rows, boundary, counts);
    }
    return counts;
  }

  private static void subtractIfLess(long[] values, int rows, long boundary, int[] counts) {
    for (int i = 0; i < rows; i++) {
      counts[i] -= isLess(values[i], boundary);
    }
  }

  private int[] lookUp(long[] values, int rows, int[] counts) {
    for (int i = 0; i < rows; i++) {
      long value = values[i];
      int bucket = bucket(value);
      int low = before[bucket];
      int high = before[bucket + 1];
      // The last bucket has the last boundary, so there is always one at low.
      counts[i] =
          high - low > 1 ? search(value, low, high) : low + 1 - isLess(value, boundaries[low]);
    }
    return counts;
  }

  private int search(long value, int low, int high) {
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (boundaries[middle] <= value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns one or zero without a branch, which the processor could not predict when there are few
   * partitions.
   */
  static int isLess(long a, long b) {
    long difference = a - b;
    return (int) ((difference ^ ((a ^ b) & (difference ^ a))) >>> 63);
  }

  private int bucket(long value) {
    return (int) ((Math.min(Math.max(value, origin), end) - origin) >>> shift);
  }

  private static int bitLength(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
