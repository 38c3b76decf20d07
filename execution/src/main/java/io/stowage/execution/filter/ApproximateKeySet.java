package io.stowage.execution.filter;

import io.stowage.columns.compare.BranchFreeOrder;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.RowBitmap;
import java.util.List;

/**
 * A set of integers that may have false positives. The range of the keys is cut into equal buckets,
 * with one bit per bucket that says whether any key falls into it. Dense keys get a bucket each, so
 * the set is exact; for scattered keys it acts like a Bloom filter. Unlike a Bloom filter it
 * preserves order, so it can rule out a whole page by its minimum and maximum.
 */
final class ApproximateKeySet {
  private static final int BUCKETS_PER_KEY = 2048;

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
    buckets = new long[(bucketOf(max) >>> 6) + 2];
  }

  /** Every number from {@code min} to {@code max}. */
  static ApproximateKeySet range(long min, long max) {
    ApproximateKeySet set = new ApproximateKeySet(min, max, Long.SIZE);
    set.buckets[0] = -1;
    return set;
  }

  /** The keys that are not NULL, of which {@code min} is the least and {@code max} the greatest. */
  static ApproximateKeySet of(List<LongVector> parts, long min, long max) {
    long count = parts.stream().mapToLong(LongVector::size).sum();
    ApproximateKeySet set =
        new ApproximateKeySet(min, max, Math.min(MOST_BUCKETS, BUCKETS_PER_KEY * count));
    parts.forEach(set::add);
    return set;
  }

  private void add(LongVector keys) {
    for (int row = 0, size = keys.size(); row < size; row++) {
      if (!keys.isNull(row)) {
        int bucket = bucketOf(keys.get(row));
        buckets[bucket >>> 6] |= 1L << bucket;
      }
    }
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
    int[] codes = keys.codes();
    int count;
    if (tried <= keys.size() / 4) {
      count = selectOfSome(keys, rows, tried, passed);
    } else {
      int[] bucketOfRow = codes != null && isNear(keys) ? bucketsOf(keys, codes) : bucketsOf(keys);
      if (tried < keys.size() || passed.length < tried + Byte.SIZE) {
        count = selectBuckets(bucketOfRow, rows, tried, passed);
      } else if ((max - min) >>> 1 < (keys.max() - keys.min()) >>> 2) {
        int inRange = RowBitmap.within(bucketOfRow, tried, 0, bucketOf(max)).list(passed);
        count = selectBuckets(bucketOfRow, passed, inRange, passed);
      } else {
        count = RowBitmap.ofMembers(buckets, bucketOfRow, tried).list(passed);
      }
    }
    return keys.nulls() == null ? count : withoutNulls(keys, passed, count);
  }

  /** Whether the distances between this set's bounds and the vector's values all fit 31 bits. */
  private boolean isNear(LongVector coded) {
    long least = Math.min(min, coded.base());
    long most = Math.max(max, coded.base() + coded.step() * coded.maxCode());
    return (most - least) >>> 30 == 0;
  }

  /** Each row's bucket, or the empty one after the last. This runs on the vector units. */
  private int[] bucketsOf(LongVector keys, int[] codes) {
    int size = keys.size();
    int first = (int) (keys.base() - min);
    int step = (int) keys.step();
    int span = (int) (max - min);
    int empty = Long.SIZE * (buckets.length - 1);
    int[] found = keys.arena().ints(size);
    for (int row = 0; row < size; row++) {
      int distance = first + step * codes[row];
      int outside = (distance | (span - distance)) >> 31;
      found[row] = ((distance >> shift) & ~outside) | (empty & outside);
    }
    return found;
  }

  private int[] bucketsOf(LongVector keys) {
    int size = keys.size();
    long[] values = keys.values();
    long span = max - min;
    long empty = Long.SIZE * (buckets.length - 1L);
    int[] found = keys.arena().ints(size);
    for (int row = 0; row < size; row++) {
      long distance = values[row] - min;
      long outside = -BranchFreeOrder.isAboveUnsigned(distance, span);
      found[row] = (int) (((distance >>> shift) & ~outside) | (empty & outside));
    }
    return found;
  }

  /** Tests a word's worth of rows before it lists any, so that the loads overlap. */
  private int selectBuckets(int[] bucketOfRow, int[] rows, int tried, int[] passed) {
    long[] bits = buckets;
    int count = 0;
    for (int from = 0; from < tried; from += Long.SIZE) {
      long word = 0;
      for (int i = Math.min(tried, from + Long.SIZE) - 1; i >= from; i--) {
        int bucket = bucketOfRow[rows[i]];
        word = 2 * word + (bits[bucket >>> 6] >>> bucket & 1);
      }
      for (; word != 0; word &= word - 1) {
        passed[count++] = rows[from + Long.numberOfTrailingZeros(word)];
      }
    }
    return count;
  }

  private int selectOfSome(LongVector keys, int[] rows, int tried, int[] passed) {
    int count = 0;
    for (int i = 0; i < tried; i++) {
      int row = rows[i];
      long key = keys.get(row);
      int inside = (key >= min ? 1 : 0) & (key <= max ? 1 : 0);
      int bucket = bucketOf(key) & -inside;
      passed[count] = row;
      count += (int) (buckets[bucket >>> 6] >>> bucket) & inside;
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
