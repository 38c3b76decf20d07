package io.stowage.execution.aggregate;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.vector.IntArrays;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX over {@link RowRanges} of whole numbers. Each row gets a rank from its code, or from
 * its value if it has none, such that the greatest rank wins.
 */
final class RangeExtremes {
  private RangeExtremes() {}

  /** Returns null for another form of vector, or for values too far apart to rank. */
  static @Nullable Vector of(
      Vector argument, int @Nullable [] counted, boolean greatest, RowRanges ranges) {
    if (!(NumericOrder.withoutCommonScale(argument) instanceof LongVector loose)
        || !ranges.findsGreatest()) {
      return null;
    }
    LongVector numbers = canRank(loose) ? loose : loose.tight();
    if (!canRank(numbers)) {
      return null;
    }
    int[] codes = numbers.codes();
    LongVector results =
        codes != null
            ? ofCodes(numbers, codes, counted, greatest, ranges)
            : ofValues(numbers, counted, greatest, ranges);
    return argument instanceof NumericVector scaled
        ? NumericVector.of(results, scaled.scale())
        : results;
  }

  private static boolean canRank(LongVector numbers) {
    return numbers.codes() != null || numbers.max() - numbers.min() + 1 > 0;
  }

  private static LongVector ofCodes(
      LongVector numbers,
      int[] codes,
      int @Nullable [] counted,
      boolean greatest,
      RowRanges ranges) {
    VectorArena arena = ranges.arena;
    int rows = numbers.size();
    int last = numbers.maxCode();
    int[] ranks = greatest ? codes : IntArrays.linear(last, -1, codes, rows, arena);
    int[] best =
        ranges.greatest(
            counted == null ? ranks : onlyCounted(ranks, counted, rows, arena.ints(rows)), rows);
    boolean[] nulls = NullMasks.atNegatives(best, ranges.size, arena);
    best = nulls == null ? best : IntArrays.atLeastZero(best, ranges.size, arena);
    best = greatest ? best : IntArrays.linear(last, -1, best, ranges.size, arena);
    return LongVector.coded(best, numbers.base(), numbers.step(), last, nulls, ranges.size, arena);
  }

  private static int[] onlyCounted(int[] ranks, int[] counted, int rows, int[] kept) {
    for (int row = 0; row < rows; row++) {
      kept[row] = ranks[row] | (counted[row] - 1);
    }
    return kept;
  }

  private static LongVector ofValues(
      LongVector numbers, int @Nullable [] counted, boolean greatest, RowRanges ranges) {
    VectorArena arena = ranges.arena;
    int rows = numbers.size();
    long flip = greatest ? 0 : -1;
    long lowest = greatest ? numbers.min() : ~numbers.max();
    long[] values = numbers.values();
    long[] ranks = arena.longs(rows);
    for (int row = 0; row < rows; row++) {
      ranks[row] = (values[row] ^ flip) - lowest;
    }
    for (int row = 0; counted != null && row < rows; row++) {
      ranks[row] |= counted[row] - 1;
    }
    long[] best = ranges.greatest(ranks, rows);
    int size = ranges.size;
    int[] signs = arena.ints(size);
    for (int i = 0; i < size; i++) {
      signs[i] = (int) (best[i] >> 63);
      best[i] = (best[i] + lowest) ^ flip;
    }
    return LongVector.bounded(
        best, numbers.min(), numbers.max(), NullMasks.atNegatives(signs, size, arena), size, arena);
  }
}
