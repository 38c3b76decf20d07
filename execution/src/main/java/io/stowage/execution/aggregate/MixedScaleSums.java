package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.execution.hash.CachePrefetcher;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Sums of NUMERICs of several scales, such as quotients. A group's sum has 128 bits, and its
 * decimal point moves when a term has more places. All of its state lies together, so a row misses
 * the cache at most once.
 */
final class MixedScaleSums {
  /** The low bits, the high bits and the scales, which are zero for a group without terms. */
  private static final int CELLS = 3;

  private static final int PRESENT = 1 << Short.SIZE;
  private static final int SCALE_MASK = (1 << Byte.SIZE) - 1;

  /** For each shift, a bound on high bits below which two shifted numbers add up in 128 bits. */
  private static final long[] HIGH_LIMITS =
      IntStream.rangeClosed(0, UnscaledRegister.LONG_DIGITS)
          .mapToLong(places -> Long.MAX_VALUE / 4 / UnscaledRegister.powerOfTen(places))
          .toArray();

  private long[] cells = new long[0];

  void grow(int groups) {
    int capacity = cells.length / CELLS;
    if (groups > capacity) {
      cells = Arrays.copyOf(cells, CELLS * AggregateAccumulator.grown(capacity, groups));
    }
  }

  void prefetch(int[] groups, int rows) {
    CachePrefetcher.of(cells, CELLS, groups, 0, rows);
  }

  /**
   * Adds a term, or returns false and changes nothing if the sum might not fit.
   *
   * @param scale that of the unscaled value
   * @param shown the term's own scale. If it is smaller, the unscaled value ends in so many zeros.
   */
  boolean tryAdd(int group, long high, long low, int scale, int shown) {
    int at = CELLS * group;
    int scales = (int) cells[at + 2];
    int held = scales & SCALE_MASK;
    int common = Math.max(held, scale);
    int ownShift = (common - held) & -(scales / PRESENT);
    int termShift = common - scale;
    long ownLow = cells[at];
    long ownHigh = cells[at + 1];
    if (Math.max(ownShift, termShift) > UnscaledRegister.LONG_DIGITS
        || (ownHigh ^ (ownHigh >> 63)) >= HIGH_LIMITS[ownShift]
        || (high ^ (high >> 63)) >= HIGH_LIMITS[termShift]) {
      return false;
    }
    long ownFactor = UnscaledRegister.powerOfTen(ownShift);
    long termFactor = UnscaledRegister.powerOfTen(termShift);
    long a = ownLow * ownFactor;
    long b = low * termFactor;
    long carry = ((a & b) | ((a | b) & ~(a + b))) >>> 63;
    cells[at] = a + b;
    cells[at + 1] =
        (ownHigh * ownFactor + Math.unsignedMultiplyHigh(ownLow, ownFactor))
            + (high * termFactor + Math.unsignedMultiplyHigh(low, termFactor))
            + carry;
    cells[at + 2] = PRESENT | (Math.max(shownScale(group), shown) << Byte.SIZE) | common;
    return true;
  }

  /** As {@link #tryAdd}, for the sum of another group. */
  boolean tryCombine(int into, int from) {
    int at = CELLS * from;
    return isEmpty(from)
        || tryAdd(into, cells[at + 1], cells[at], heldScale(from), shownScale(from));
  }

  void reset(int from, int to) {
    Arrays.fill(cells, CELLS * from, CELLS * to, 0);
  }

  NumericVector sums(int from, int to) {
    int count = to - from;
    long[] high = new long[count];
    long[] low = new long[count];
    byte[] scales = new byte[count];
    boolean[] empty = new boolean[count];
    UnscaledRegister sum = new UnscaledRegister();
    for (int i = 0, group = from; i < count; i++, group++) {
      low[i] = cells[CELLS * group];
      high[i] = cells[CELLS * group + 1];
      scales[i] = (byte) shownScale(group);
      empty[i] = isEmpty(group);
      if (scales[i] != heldScale(group)) {
        if (!sum.load(high[i], low[i]).tryShift(scales[i] - heldScale(group))) {
          throw new IllegalStateException("a sum has more places than its terms");
        }
        high[i] = sum.high();
        low[i] = sum.low();
      }
    }
    return NumericVector.of(
        new Int128Vector(high, low, NullMasks.ifAny(empty, count), count).narrow(), scales);
  }

  Value sumAt(int group) {
    return isEmpty(group) ? Value.NULL : sums(group, group + 1).number(0);
  }

  long bytes() {
    return (long) Long.BYTES * cells.length;
  }

  private boolean isEmpty(int group) {
    return cells[CELLS * group + 2] == 0;
  }

  private int heldScale(int group) {
    return (int) cells[CELLS * group + 2] & SCALE_MASK;
  }

  private int shownScale(int group) {
    return ((int) cells[CELLS * group + 2] >> Byte.SIZE) & SCALE_MASK;
  }
}
