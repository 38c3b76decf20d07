package io.stowage.execution.aggregate;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX, and so BOOL_AND or BOOL_OR, over ranges of one batch's whole numbers. Each row gets a
 * positive rank from its code, or from its value if it has none, such that the greatest rank wins.
 * That of a row which does not count is 0.
 */
public final class RangeExtremes {
  private final Vector argument;
  private final LongVector numbers;
  private final VectorArena arena;

  // A rank is offset + sign * number, in arithmetic that may wrap around.
  private final long offset;
  private final long sign;
  private final long[] ranks;

  private RangeExtremes(
      Vector argument,
      LongVector numbers,
      boolean greatest,
      int @Nullable [] counted,
      VectorArena arena) {
    this.argument = argument;
    this.numbers = numbers;
    this.arena = arena;
    int[] codes = numbers.codes();
    sign = greatest ? 1 : -1;
    offset =
        greatest
            ? 1 - (codes == null ? numbers.min() : 0)
            : 1 + (codes == null ? numbers.max() : numbers.maxCode());
    int rows = numbers.size();
    ranks = arena.longs(rows);
    if (codes != null) {
      for (int row = 0; row < rows; row++) {
        ranks[row] = offset + sign * codes[row];
      }
    } else {
      long[] values = numbers.values();
      for (int row = 0; row < rows; row++) {
        ranks[row] = offset + sign * values[row];
      }
    }
    for (int row = 0; counted != null && row < rows; row++) {
      ranks[row] &= -counted[row];
    }
  }

  /** Returns null for another function or form of vector, or for values too far apart to rank. */
  public static @Nullable RangeExtremes of(
      AggregateCall call, AggregateArgumentReader reader, Batch batch, VectorArena arena) {
    AggregateFunction function = call.function();
    boolean greatest = function == AggregateFunction.MAX || function == AggregateFunction.BOOL_OR;
    if (!greatest && function != AggregateFunction.MIN && function != AggregateFunction.BOOL_AND) {
      return null;
    }
    Vector argument = reader.unfiltered(batch);
    if (!(NumericOrder.withoutCommonScale(argument) instanceof LongVector loose)) {
      return null;
    }
    LongVector numbers = canRank(loose) ? loose : loose.tight();
    return canRank(numbers)
        ? new RangeExtremes(argument, numbers, greatest, reader.counted(batch, arena), arena)
        : null;
  }

  private static boolean canRank(LongVector numbers) {
    return numbers.max() - numbers.min() + 1 > 0;
  }

  /**
   * The result for each range from the start of a run up to {@code to[i + ahead]}, which is in that
   * run or just after it.
   *
   * @param marks 1 at each run's first row, and otherwise 0
   */
  public Vector fromRunStart(int[] marks, int[] to, int ahead, int size) {
    int rows = numbers.size();
    long[] soFar = arena.longs(rows);
    long running = 0;
    for (int row = 0; row < rows; row++) {
      running = greater(running & (marks[row] - 1L), ranks[row]);
      soFar[row] = running;
    }
    long[] best = arena.longs(size);
    for (int i = 0; i < size; i++) {
      best[i] = soFar[to[i + ahead] - 1];
    }
    return results(best, size);
  }

  /** The result for each range from {@code from[i]} up to {@code to[i]}, in a pass for each row. */
  public Vector between(int[] from, int[] to, int size, int longest) {
    long[] best = arena.longs(size);
    Arrays.fill(best, 0, size, 0);
    for (int place = 0; place < longest; place++) {
      for (int i = 0; i < size; i++) {
        int row = from[i] + place;
        int inside = (row - to[i]) >> 31;
        best[i] = greater(best[i], ranks[row & inside] & inside);
      }
    }
    return results(best, size);
  }

  /** The compiler may make a branch of {@link Math#max} of longs, which would be mispredicted. */
  private static long greater(long rank, long other) {
    long lead = rank - other;
    return rank - (lead & (lead >> 63));
  }

  private Vector results(long[] best, int size) {
    long signs = 0;
    for (int i = 0; i < size; i++) {
      signs |= best[i] - 1;
    }
    boolean[] nulls = signs < 0 ? arena.flags(size) : null;
    for (int i = 0; nulls != null && i < size; i++) {
      long missing = (best[i] - 1) >>> 63;
      nulls[i] = missing != 0;
      best[i] += missing;
    }
    LongVector results;
    if (numbers.codes() != null) {
      int[] codes = arena.ints(size);
      for (int i = 0; i < size; i++) {
        codes[i] = (int) ((best[i] - offset) * sign);
      }
      results =
          LongVector.coded(
              codes, numbers.base(), numbers.step(), numbers.maxCode(), nulls, size, arena);
    } else {
      for (int i = 0; i < size; i++) {
        best[i] = (best[i] - offset) * sign;
      }
      results = LongVector.bounded(best, numbers.min(), numbers.max(), nulls, size, arena);
    }
    return argument instanceof NumericVector scaled
        ? NumericVector.of(results, scaled.scale())
        : results;
  }
}
