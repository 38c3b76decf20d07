package io.stowage.execution.aggregate;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.hash.CachePrefetcher;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An accumulator whose state is a fixed number of adjacent longs (cells) per group. All cells of an
 * empty group are zero, unless {@link #reset} is overridden.
 */
abstract sealed class FixedWidthAccumulator extends AggregateAccumulator
    permits BitwiseAccumulator,
        CountAccumulator,
        IntegerSumAccumulator,
        IntervalSumAccumulator,
        MinMaxAccumulator {
  private final int cellsPerGroup;
  private final int stateWidth;
  long[] cells = new long[0];

  FixedWidthAccumulator(int cellsPerGroup, int stateWidth) {
    this.cellsPerGroup = cellsPerGroup;
    this.stateWidth = stateWidth;
  }

  @Override
  public void grow(int groups) {
    int capacity = cells.length / cellsPerGroup;
    if (groups > capacity) {
      cells = Arrays.copyOf(cells, cellsPerGroup * grown(capacity, groups));
    }
  }

  @Override
  public void reset(int from, int to) {
    Arrays.fill(cells, cellsPerGroup * from, cellsPerGroup * to, 0);
  }

  @Override
  public long bytes() {
    return (long) Long.BYTES * cells.length;
  }

  @Override
  final void prefetch(int[] groups, int rows) {
    CachePrefetcher.of(cells, cellsPerGroup, groups, 0, rows);
  }

  @Override
  final long weightBound(int groups) {
    return (long) stateWidth * groups;
  }

  final boolean @Nullable [] emptyGroups(int from, int to) {
    return emptyGroups(from, to, VectorArena.HEAP);
  }

  /** NULL flags for groups whose last cell is zero. */
  final boolean @Nullable [] emptyGroups(int from, int to, VectorArena arena) {
    if (!hasEmptyGroup(from, to)) {
      return null;
    }
    boolean[] empty = arena.flags(to - from);
    for (int group = from; group < to; group++) {
      empty[group - from] = cells[cellsPerGroup * (group + 1) - 1] == 0;
    }
    return empty;
  }

  private boolean hasEmptyGroup(int from, int to) {
    for (int group = from; group < to; group++) {
      if (cells[cellsPerGroup * (group + 1) - 1] == 0) {
        return true;
      }
    }
    return false;
  }

  /** The groups' first cells, as narrow codes if all are small and none is negative. */
  final LongVector firstCells(int from, int to, boolean @Nullable [] nulls, VectorArena arena) {
    int count = to - from;
    int[] codes = arena.ints(count);
    long bits =
        cellsPerGroup == 1 ? narrowAll(from, count, codes) : narrowFirst(from, count, codes);
    if (bits >= 0 && bits <= Integer.MAX_VALUE) {
      return LongVector.coded(codes, 0, 1, (int) bits, nulls, count, arena);
    }
    long[] values = arena.longs(count);
    for (int i = 0; i < count; i++) {
      values[i] = cells[cellsPerGroup * (from + i)];
    }
    return new LongVector(values, nulls, count, arena);
  }

  /**
   * Copies cells as ints, and returns the union of their bits. This one uses vector instructions.
   */
  private long narrowAll(int from, int count, int[] codes) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      long cell = cells[from + i];
      bits |= cell;
      codes[i] = (int) cell;
    }
    return bits;
  }

  private long narrowFirst(int from, int count, int[] codes) {
    long bits = 0;
    for (int i = 0; i < count; i++) {
      long cell = cells[cellsPerGroup * (from + i)];
      bits |= cell;
      codes[i] = (int) cell;
    }
    return bits;
  }
}
