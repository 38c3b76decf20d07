package io.stowage.columns.route;

import io.stowage.columns.compare.BranchFreeOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Finds a value's position among ascending partition bounds, which may repeat. The range from the
 * first bound to the last is divided into equal buckets, and a table gives the bounds in each. A
 * binary search is needed only in a bucket that holds several bounds.
 */
public final class PartitionBoundIndex {
  /** With 2^6 buckets for each bound, few values fall into a bucket that holds one. */
  private static final int SPARE_BITS = 6;

  private static final int MAX_BITS = 15;

  /** Vector instructions compare with so many bounds in less time than one lookup takes. */
  private static final int FEW_BOUNDS = 15;

  private final long[] boundaries;

  /** For each number of the distinct {@link #boundaries}, the bounds that they stand for. */
  private final int[] withRepeats;

  private final long origin;
  private final long end;
  private final int shift;

  /**
   * For each bucket, the number of bounds in earlier buckets. The last element is the number of all
   * bounds.
   */
  private final int[] before;

  /** There must be at least one bound. */
  public PartitionBoundIndex(long[] bounds) {
    withRepeats =
        IntStream.rangeClosed(0, bounds.length)
            .filter(b -> b == 0 || b == bounds.length || bounds[b] != bounds[b - 1])
            .toArray();
    boundaries =
        Arrays.stream(withRepeats, 0, withRepeats.length - 1).mapToLong(b -> bounds[b]).toArray();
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
    if (boundaries.length > FEW_BOUNDS || withRepeats[boundaries.length] > boundaries.length) {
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
    findBuckets(values, rows, counts);
    for (int i = 0; i < rows; i++) {
      int low = before[counts[i]];
      // The last bucket has the last boundary, so there is always one at low.
      int high = before[counts[i] + 1];
      counts[i] =
          withRepeats[
              high - low > 1
                  ? search(values[i], low, high)
                  : low + 1 - isLess(values[i], boundaries[low])];
    }
    return counts;
  }

  private void findBuckets(long[] values, int rows, int[] buckets) {
    for (int i = 0; i < rows; i++) {
      buckets[i] = bucket(values[i]);
    }
  }

  private int search(long value, int from, int to) {
    int low = from;
    for (int length = to - from; length > 1; length -= length >> 1) {
      low += (length >> 1) & (isLess(value, boundaries[low + (length >> 1)]) - 1);
    }
    return low + 1 - isLess(value, boundaries[low]);
  }

  /**
   * Returns one or zero without a branch, which the processor could not predict when there are few
   * partitions.
   */
  static int isLess(long a, long b) {
    return (int) BranchFreeOrder.isLess(a, b);
  }

  private int bucket(long value) {
    return (int) ((Math.min(Math.max(value, origin), end) - origin) >>> shift);
  }

  private static int bitLength(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
