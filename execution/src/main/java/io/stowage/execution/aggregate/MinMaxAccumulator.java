package io.stowage.execution.aggregate;

import io.stowage.columns.row.ExactDivisor;
import io.stowage.columns.row.ValueGrid;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.Arrays;

/**
 * MIN or MAX of values of up to 64 bits, which includes BOOL_AND and BOOL_OR. Each value is mapped
 * to a long, its rank, such that the greatest rank is the result. -0.0 ranks below 0.0, so that
 * even this tie is resolved the same way in any row order.
 */
final class MinMaxAccumulator extends FixedWidthAccumulator {
  private final boolean real;

  /** XORed with each value: all ones for MIN, which reverses the order, and zero for MAX. */
  private final long flip;

  /** Includes all whole numbers that were added, unless some came by {@link #addRange}. */
  private final ValueGrid offered = new ValueGrid();

  private boolean readsRanges;

  MinMaxAccumulator(DataType type, boolean greatest) {
    super(2, type.width());
    real = type.isFloatingPoint();
    flip = greatest ? 0 : -1;
  }

  @Override
  void addRows(Vector values, int[] groups) {
    boolean[] nulls = values.nulls();
    int rows = values.size();
    if (values instanceof DoubleVector doubles) {
      for (int row = 0; row < rows; row++) {
        if (nulls == null || !nulls[row]) {
          offer(groups[row], rank(doubles.values()[row]));
        }
      }
      return;
    }
    if (values.isAllNull()) {
      return;
    }
    LongVector wholes = (LongVector) values;
    offered.include(wholes.min(), wholes.max(), wholes.step());
    long[] longs = wholes.values();
    if (nulls == null) {
      for (int row = 0; row < rows; row++) {
        offer(groups[row], longs[row] ^ flip);
      }
      return;
    }
    for (int row = 0; row < rows; row++) {
      // A NULL is offered as the least rank, so that no branch depends on it.
      long present = (nulls[row] ? 1 : 0) - 1L;
      long rank = ((longs[row] ^ flip ^ Long.MIN_VALUE) & present) ^ Long.MIN_VALUE;
      int group = groups[row];
      cells[2 * group] = Math.max(best(group), rank) ^ Long.MIN_VALUE;
      cells[2 * group + 1] |= -present;
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    boolean[] nulls = values.nulls();
    readsRanges = true;
    long best = Long.MIN_VALUE;
    boolean present = false;
    for (int row = from; row < to; row++) {
      if (nulls == null || !nulls[row]) {
        long rank =
            real
                ? rank(((DoubleVector) values).values()[row])
                : ((LongVector) values).get(row) ^ flip;
        best = Math.max(best, rank);
        present = true;
      }
    }
    if (present) {
      offer(group, best);
    }
  }

  @Override
  public void combine(int into, int from) {
    if (cells[2 * from + 1] != 0) {
      offer(into, best(from));
    }
  }

  @Override
  public Vector results(int from, int to) {
    return results(from, to, VectorArena.HEAP);
  }

  @Override
  Vector results(int from, int to, VectorArena arena) {
    if (!real && !readsRanges && !offered.isEmpty() && offered.bits() < Integer.SIZE) {
      return codedResults(from, to, arena);
    }
    int count = to - from;
    long[] longs = arena.longs(count);
    for (int group = from; group < to; group++) {
      longs[group - from] = best(group) ^ flip;
    }
    if (!real) {
      return new LongVector(longs, emptyGroups(from, to, arena), count, arena);
    }
    double[] doubles = new double[count];
    Arrays.setAll(doubles, i -> Double.longBitsToDouble(mirrorNegatives(longs[i])));
    return new DoubleVector(doubles, emptyGroups(from, to), doubles.length);
  }

  private Vector codedResults(int from, int to, VectorArena arena) {
    int count = to - from;
    int[] codes = arena.ints(count);
    long base = offered.min();
    ExactDivisor step = ExactDivisor.of(offered.step());
    for (int i = 0; i < count; i++) {
      long code = step.quotient((best(from + i) ^ flip) - base);
      codes[i] = (int) (code & -cells[2 * (from + i) + 1]);
    }
    return LongVector.coded(
        codes,
        base,
        offered.step(),
        (int) offered.maxCode(),
        emptyGroups(from, to, arena),
        count,
        arena);
  }

  private void offer(int group, long rank) {
    cells[2 * group] = Math.max(best(group), rank) ^ Long.MIN_VALUE;
    cells[2 * group + 1] = 1;
  }

  /** Ranks are stored with their sign flipped, so that an empty cell is the least. */
  private long best(int group) {
    return cells[2 * group] ^ Long.MIN_VALUE;
  }

  private long rank(double value) {
    return mirrorNegatives(Double.doubleToLongBits(value)) ^ flip;
  }

  /** Makes a double's bits sort as it does, and is its own inverse. */
  private static long mirrorNegatives(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
