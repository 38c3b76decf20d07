package io.stowage.execution.filter;

import io.stowage.columns.vector.LongVector;

/**
 * A set of integers that may have false positives. The range of the keys is cut into equal buckets,
 * with one bit per bucket that says whether any key falls into it. Dense keys get a bucket each, so
 * the set is exact; for scattered keys it acts like a Bloom filter. Unlike a Bloom filter it
 * preserves order, so it can rule out a whole page by its minimum and maximum.
 */
final class ApproximateKeySet {
  private static final int BUCKETS_PER_KEY = 128;

  /** 256 KB, which stays in a core's cache. */
  private static final int MOST_BUCKETS = 1 << 21;

  private final long min;
  private final long max;
  private final int shift;
  private final long[] buckets;

  private ApproximateKeySet(long min, long max, long mostBuckets) {
    this.min = min;
    this.max = max;
    shift = Math.max(0, bitsOf(max - min) - bitsOf(mostBuckets - 1));
    buckets = new long[(bucketOf(max) >>> 6) + 1];
  }

  /** Every number from {@code min} to {@code max}. */
  static ApproximateKeySet range(long min, long max) {
    ApproximateKeySet set = new ApproximateKeySet(min, max, Long.SIZE);
    set.buckets[0] = -1;
    return set;
  }

  /**
   * The first {@code count} keys, of which {@code min} is the least and {@code max} the greatest.
   */
  static ApproximateKeySet of(long[] keys, int count, long min, long max) {
    ApproximateKeySet set =
        new ApproximateKeySet(min, max, Math.min(MOST_BUCKETS, (long) BUCKETS_PER_KEY * count));
    for (int i = 0; i < count; i++) {
      int bucket = set.bucketOf(keys[i]);
      set.buckets[bucket >>> 6] |= 1L << bucket;
    }
    return set;
  }

  /** Whether it may have a number from {@code from} to {@code to}. */
  boolean overlaps(long from, long to) {
    return from <= max && to >= min && anyBucket(Math.max(from, min), Math.min(to, max), 0);
  }

  /** Whether {@link #select} would pass every number from {@code from} to {@code to}. */
  boolean covers(long from, long to) {
    return from >= min && to <= max && !anyBucket(from, to, -1);
  }

  /**
   * Copies to {@code passed} those of the first {@code tried} of {@code rows} whose keys may be in
   * the set, and returns their count. The rows must ascend, and the two arrays may be the same.
   */
  int select(LongVector keys, int[] rows, int tried, int[] passed) {
    long[] values = keys.values();
    int count =
        shift == 0 && tried > 0 && rows[tried - 1] == tried - 1
            ? selectOfAllExactly(values, tried, passed)
            : selectOfSome(values, rows, tried, passed);
    return keys.nulls() == null ? count : withoutNulls(keys, passed, count);
  }

  /** The usual case: the first predicate of a scan, with a bucket for each key. */
  private int selectOfAllExactly(long[] values, int rows, int[] passed) {
    long least = min;
    long span = max - min;
    long[] bits = buckets;
    int count = 0;
    for (int row = 0; row < rows; row++) {
      long distance = values[row] - least;
      int inside = (int) (~(distance | (span - distance)) >> 63);
      int bucket = (int) distance & inside;
      passed[count] = row;
      count += (int) (bits[bucket >>> 6] >>> bucket) & inside & 1;
    }
    return count;
  }

  private int selectOfSome(long[] values, int[] rows, int tried, int[] passed) {
    int count = 0;
    for (int i = 0; i < tried; i++) {
      int row = rows[i];
      long within = Math.min(Math.max(values[row], min), max);
      int bucket = bucketOf(within);
      passed[count] = row;
      count += (int) (buckets[bucket >>> 6] >>> bucket) & (within == values[row] ? 1 : 0);
    }
    return count;
  }

  private static int withoutNulls(LongVector keys, int[] passed, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      passed[kept] = passed[i];
      kept += keys.isNull(passed[i]) ? 0 : 1;
    }
    return kept;
  }

  /** Whether a bucket in the range is set or, with a {@code flip} of all ones, clear. */
  private boolean anyBucket(long from, long to, long flip) {
    int first = bucketOf(from);
    int last = bucketOf(to);
    long mask = -1L << first;
    for (int word = first >>> 6; word < last >>> 6; word++, mask = -1) {
      if (((buckets[word] ^ flip) & mask) != 0) {
        return true;
      }
    }
    return ((buckets[last >>> 6] ^ flip) & mask & -1L >>> ~last) != 0;
  }

  private int bucketOf(long key) {
    return (int) ((key - min) >>> shift);
  }

  private static int bitsOf(long unsigned) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsigned);
  }
}
