package io.stowage.execution.aggregate;

import io.stowage.columns.compare.NumericOrder;
import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NullMasks;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.UnscaledRegister;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import org.jspecify.annotations.Nullable;

/**
 * COUNT or SUM over any ranges of one batch's rows, as differences of running totals. For the terms
 * 5, 1, 3, 2 those are 0, 5, 6, 9, 11, so the rows from 1 up to 3 add up to 9 - 5. No loop ends
 * with a range, which the processor could not predict. Groups and window frames are such ranges.
 */
public final class RangeTotals {
  private final DataType type;
  private final VectorArena arena;

  /** How many rows count before each row. Absent if all do. */
  private int @Nullable [] counts;

  /** Absent for COUNT. */
  private final long @Nullable [] sums;

  private final int scale;
  private long least;
  private long most;

  private RangeTotals(
      DataType type,
      VectorArena arena,
      int @Nullable [] counts,
      long @Nullable [] sums,
      int scale,
      long least,
      long most) {
    this.type = type;
    this.arena = arena;
    this.counts = counts;
    this.sums = sums;
    this.scale = scale;
    this.least = least;
    this.most = most;
  }

  /**
   * Returns null unless the call is a COUNT, or a SUM of whole numbers whose bounds prove that no
   * range overflows its type.
   */
  public static @Nullable RangeTotals of(
      AggregateCall call, AggregateArgumentReader reader, Batch batch, VectorArena arena) {
    DataType type = call.output().type();
    int rows = batch.rows();
    if (call.function() == AggregateFunction.COUNT) {
      return new RangeTotals(
          type, arena, runningCounts(reader.counted(batch, arena), rows, arena), null, 0, 0, rows);
    }
    if (call.function() != AggregateFunction.SUM) {
      return null;
    }
    Vector argument = reader.unfiltered(batch);
    if (!(NumericOrder.withoutCommonScale(argument) instanceof LongVector loose)) {
      return null;
    }
    long limit = largest(type) / rows;
    LongVector terms = loose.min() < -limit || loose.max() > limit ? loose.tight() : loose;
    if (terms.min() < -limit || terms.max() > limit) {
      return null;
    }
    int[] counted = reader.counted(batch, arena);
    return new RangeTotals(
        type,
        arena,
        runningCounts(counted, rows, arena),
        runningSums(terms, counted, arena),
        argument instanceof NumericVector numbers ? numbers.scale() : 0,
        Math.min(0, terms.min()) * rows,
        Math.max(0, terms.max()) * rows);
  }

  /**
   * Has the ranges that start at row 0 include rows of earlier batches, such that the one up to
   * {@code to} has this result. Returns false, and changes nothing, if a total might then overflow.
   */
  public boolean tryCarry(Vector result, int to) {
    if (result.isNull(0)) {
      return true;
    }
    if (!(NumericOrder.withoutCommonScale(result) instanceof LongVector total)
        || (result instanceof NumericVector number && number.scale() != scale)) {
      return false;
    }
    long carried = total.get(0);
    long limit = sums == null ? Integer.MAX_VALUE : largest(type);
    if (carried > limit - most || carried < -limit - least) {
      return false;
    }
    if (sums == null) {
      counts =
          counts != null
              ? counts
              : arena.copyOf(SelectionVectors.all((int) most + 1), 0, (int) most + 1);
      counts[0] = counts[to] - (int) carried;
    } else {
      sums[0] = sums[to] - carried;
      if (counts != null) {
        counts[0] = -1;
      }
    }
    least += Math.min(carried, 0);
    most += Math.max(carried, 0);
    return true;
  }

  /** The result for each range from {@code from[i]} up to {@code to[i + ahead]}. */
  public Vector between(int[] from, int[] to, int ahead, int size) {
    int[] present = arena.ints(size);
    if (counts == null) {
      for (int i = 0; i < size; i++) {
        present[i] = to[i + ahead] - from[i];
      }
    } else {
      for (int i = 0; i < size; i++) {
        present[i] = counts[to[i + ahead]] - counts[from[i]];
      }
    }
    if (sums == null) {
      return LongVector.coded(present, 0, 1, (int) most, null, size, arena);
    }
    long[] totals = arena.longs(size);
    for (int i = 0; i < size; i++) {
      totals[i] = sums[to[i + ahead]] - sums[from[i]];
    }
    LongVector results =
        LongVector.bounded(
            totals, least, most, NullMasks.atZeros(present, size, arena), size, arena);
    return type instanceof NumericType ? NumericVector.of(results, scale) : results;
  }

  private static long largest(DataType type) {
    if (type instanceof NumericType numeric) {
      return numeric.declared().isPresent() && type.precision() <= UnscaledRegister.LONG_DIGITS
          ? UnscaledRegister.powerOfTen(type.precision()) - 1
          : Long.MAX_VALUE;
    }
    return Long.MAX_VALUE >> (Long.SIZE - Byte.SIZE * type.width());
  }

  private static int @Nullable [] runningCounts(
      int @Nullable [] counted, int rows, VectorArena arena) {
    if (counted == null) {
      return null;
    }
    int[] counts = arena.ints(rows + 1);
    int count = 0;
    for (int row = 0; row < rows; row++) {
      counts[row] = count;
      count += counted[row];
    }
    counts[rows] = count;
    return counts;
  }

  private static long[] runningSums(LongVector terms, int @Nullable [] counted, VectorArena arena) {
    int rows = terms.size();
    long[] sums = arena.longs(rows + 1);
    terms.copyTo(0, sums, 0, rows);
    for (int row = 0; counted != null && row < rows; row++) {
      sums[row] &= -counted[row];
    }
    long sum = 0;
    for (int row = 0; row < rows; row++) {
      long term = sums[row];
      sums[row] = sum;
      sum += term;
    }
    sums[rows] = sum;
    return sums;
  }
}
