package io.stowage.execution.aggregate;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX, and so BOOL_AND or BOOL_OR, over ranges of one batch's coded rows. Each row gets a
 * rank, such that the greatest wins, and that of a row which does not count is 0.
 */
public final class RangeExtremes {
  private final Vector argument;
  private final LongVector coded;
  private final boolean greatest;
  private final int[] ranks;
  private final VectorArena arena;

  private RangeExtremes(
      Vector argument,
      LongVector coded,
      boolean greatest,
      int @Nullable [] counted,
      VectorArena arena) {
    this.argument = argument;
    this.coded = coded;
    this.greatest = greatest;
    this.arena = arena;
    this.ranks = arena.ints(coded.size());
    rank(
        Objects.requireNonNull(coded.codes()),
        greatest ? 1 : coded.maxCode() + 1,
        greatest ? 1 : -1,
        ranks,
        coded.size());
    for (int row = 0; counted != null && row < coded.size(); row++) {
      ranks[row] &= -counted[row];
    }
  }

  /** Returns null for another function, or for values that have no codes and cannot get any. */
  public static @Nullable RangeExtremes of(
      AggregateCall call, AggregateArgumentReader reader, Batch batch, VectorArena arena) {
    AggregateFunction function = call.function();
    boolean greatest = function == AggregateFunction.MAX || function == AggregateFunction.BOOL_OR;
    if (!greatest && function != AggregateFunction.MIN && function != AggregateFunction.BOOL_AND) {
      return null;
    }
    Vector argument = reader.unfiltered(batch);
    if (!(NumericOrder.withoutCommonScale(argument) instanceof LongVector longs)) {
      return null;
    }
    LongVector coded = CodeFrame.narrowWithoutStep(longs);
    return coded.codes() == null || coded.maxCode() == Integer.MAX_VALUE
        ? null
        : new RangeExtremes(argument, coded, greatest, reader.counted(batch, arena), arena);
  }

  /**
   * The result for each range from the start of a run up to {@code to[i + ahead]}, which is in that
   * run or just after it.
   *
   * @param marks 1 at each run's first row, and otherwise 0
   */
  public Vector fromRunStart(int[] marks, int[] to, int ahead, int size) {
    int rows = coded.size();
    int[] soFar = arena.ints(rows);
    int running = 0;
    for (int row = 0; row < rows; row++) {
      running = Math.max(running & (marks[row] - 1), ranks[row]);
      soFar[row] = running;
    }
    int[] best = arena.ints(size);
    for (int i = 0; i < size; i++) {
      best[i] = soFar[to[i + ahead] - 1];
    }
    return results(best, size);
  }

  /** The result for each range from {@code from[i]} up to {@code to[i]}, in a pass for each row. */
  public Vector between(int[] from, int[] to, int size, int longest) {
    int[] best = arena.ints(size);
    Arrays.fill(best, 0, size, 0);
    for (int offset = 0; offset < longest; offset++) {
      for (int i = 0; i < size; i++) {
        int row = from[i] + offset;
        int inside = (row - to[i]) >> 31;
        best[i] = Math.max(best[i], ranks[row & inside] & inside);
      }
    }
    return results(best, size);
  }

  private Vector results(int[] best, int size) {
    boolean[] nulls = NullMasks.atZeros(best, size, arena);
    for (int i = 0; nulls != null && i < size; i++) {
      best[i] = Math.max(best[i], 1);
    }
    rank(best, greatest ? -1 : coded.maxCode() + 1, greatest ? 1 : -1, best, size);
    LongVector results =
        LongVector.coded(best, coded.base(), coded.step(), coded.maxCode(), nulls, size, arena);
    return argument instanceof NumericVector numbers
        ? NumericVector.of(results, numbers.scale())
        : results;
  }

  private static void rank(int[] codes, int first, int sign, int[] into, int size) {
    for (int i = 0; i < size; i++) {
      into[i] = first + sign * codes[i];
    }
  }
}
