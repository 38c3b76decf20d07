package io.stowage.execution.aggregate;

import io.stowage.columns.row.ExactDivisor;
import io.stowage.columns.row.ValueGrid;
import io.stowage.columns.vector.DoubleVector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * MIN or MAX of values of up to 64 bits, which includes BOOL_AND and BOOL_OR. Each value is mapped
 * to a long, its rank, such that the greatest rank is the result. -0.0 ranks below 0.0, so that
 * even this tie is resolved the same way in any row order.
 *
 * <p>An empty group and a NULL have the least rank, so that a row takes one maximum and no branch.
 */
final class MinMaxAccumulator extends FixedWidthAccumulator {
  private static final long LEAST = Long.MIN_VALUE;

  private final boolean real;

  /** XORed with each value: all ones for MIN, which reverses the order, and zero for MAX. */
  private final long flip;

  /** The groups that were given the one whole number whose rank is the least. */
  private final BitSet givenLeast = new BitSet(0);

  /** Includes all whole numbers that were added, unless some came by {@link #addRange}. */
  private final ValueGrid offered = new ValueGrid();

  private final VectorArena scratch = VectorArena.reusing();
  private boolean readsRanges;

  MinMaxAccumulator(DataType type, boolean greatest) {
    super(1, type.width());
    real = type.isFloatingPoint();
    flip = greatest ? 0 : -1;
  }

  @Override
  public void grow(int groups) {
    int capacity = cells.length;
    super.grow(groups);
    Arrays.fill(cells, capacity, cells.length, LEAST);
  }

  @Override
  public void reset(int from, int to) {
    Arrays.fill(cells, from, to, LEAST);
    givenLeast.clear(from, to);
  }

  @Override
  void addRows(Vector values, int[] groups) {
    if (values.isAllNull()) {
      return;
    }
    int rows = values.size();
    long[] ranks = scratch.longs(rows);
    if (values instanceof LongVector wholes) {
      offered.include(wholes.min(), wholes.max(), wholes.step());
      rankWholes(wholes, ranks);
      if ((wholes.min() ^ flip) == LEAST || (wholes.max() ^ flip) == LEAST) {
        noteLeast(values, ranks, groups);
      }
    } else {
      rankDoubles(((DoubleVector) values).values(), rows, ranks);
    }
    boolean[] nulls = values.nulls();
    if (nulls == null) {
      offer(ranks, rows, groups);
    } else {
      offerPresent(ranks, nulls, rows, groups);
    }
    scratch.recycle();
  }

  private void rankWholes(LongVector wholes, long[] ranks) {
    int rows = wholes.size();
    wholes.copyTo(0, ranks, 0, rows);
    for (int row = 0; row < rows; row++) {
      ranks[row] ^= flip;
    }
  }

  private void rankDoubles(double[] doubles, int rows, long[] ranks) {
    for (int row = 0; row < rows; row++) {
      ranks[row] = rank(doubles[row]);
    }
  }

  private void noteLeast(Vector values, long[] ranks, int[] groups) {
    for (int row = 0, rows = values.size(); row < rows; row++) {
      if (ranks[row] == LEAST && !values.isNull(row)) {
        givenLeast.set(groups[row]);
      }
    }
  }

  private void offer(long[] ranks, int rows, int[] groups) {
    long[] best = cells;
    for (int row = 0; row < rows; row++) {
      best[groups[row]] = Math.max(best[groups[row]], ranks[row]);
    }
  }

  private void offerPresent(long[] ranks, boolean[] nulls, int rows, int[] groups) {
    long[] best = cells;
    for (int row = 0; row < rows; row++) {
      long rank = ((ranks[row] ^ LEAST) & ((nulls[row] ? 1 : 0) - 1L)) ^ LEAST;
      best[groups[row]] = Math.max(best[groups[row]], rank);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    boolean[] nulls = values.nulls();
    readsRanges = true;
    long best = cells[group];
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
    cells[group] = best;
    if (present && best == LEAST) {
      givenLeast.set(group);
    }
  }

  @Override
  public void combine(int into, int from) {
    cells[into] = Math.max(cells[into], cells[from]);
    if (givenLeast.get(from)) {
      givenLeast.set(into);
    }
  }

  @Override
  public Vector results(int from, int to) {
    return results(from, to, VectorArena.HEAP);
  }

  @Override
  Vector results(int from, int to, VectorArena arena) {
    int count = to - from;
    boolean[] nulls = nulls(from, to, arena);
    if (!real && !readsRanges && !offered.isEmpty() && offered.bits() < Integer.SIZE) {
      return LongVector.coded(
          codes(from, count, arena.ints(count)),
          offered.min(),
          offered.step(),
          (int) offered.maxCode(),
          nulls,
          count,
          arena);
    }
    long[] longs = arena.longs(count);
    System.arraycopy(cells, from, longs, 0, count);
    for (int i = 0; i < count; i++) {
      longs[i] ^= flip;
    }
    if (!real) {
      return new LongVector(longs, nulls, count, arena);
    }
    double[] doubles = arena.doubles(count);
    for (int i = 0; i < count; i++) {
      doubles[i] = Double.longBitsToDouble(mirrorNegatives(longs[i]));
    }
    return new DoubleVector(doubles, nulls, count, arena);
  }

  /** An empty group gets some valid code. */
  private int[] codes(int from, int count, int[] codes) {
    long base = offered.min();
    int maxCode = (int) offered.maxCode();
    ExactDivisor step = ExactDivisor.of(offered.step());
    for (int i = 0; i < count; i++) {
      codes[i] =
          Math.min(
              (int) step.quotient((cells[from + i] ^ flip) - base) & Integer.MAX_VALUE, maxCode);
    }
    return codes;
  }

  private boolean @Nullable [] nulls(int from, int to, VectorArena arena) {
    long lowestBits = 0;
    for (int group = from; group < to; group++) {
      lowestBits |= cells[group] & -cells[group];
    }
    if (lowestBits >= 0) {
      return null;
    }
    boolean[] nulls = arena.flags(to - from);
    for (int group = from; group < to; group++) {
      nulls[group - from] = cells[group] == LEAST;
    }
    givenLeast.get(from, to).stream().forEach(row -> nulls[row] = false);
    return nulls;
  }

  private long rank(double value) {
    return mirrorNegatives(Double.doubleToLongBits(value)) ^ flip;
  }

  /** Makes a double's bits sort as it does, and is its own inverse. */
  private static long mirrorNegatives(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }
}
