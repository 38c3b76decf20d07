package io.stowage.execution.aggregate;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;

/** The accumulator of COUNT, which counts the values that are not NULL. */
final class CountAccumulator extends FixedWidthAccumulator {
  CountAccumulator() {
    super(1, Long.BYTES);
  }

  @Override
  void addRows(Vector values, int[] groups) {
    long[] counts = cells;
    boolean[] nulls = values.nulls();
    int rows = values.size();
    if (nulls == null) {
      for (int row = 0; row < rows; row++) {
        counts[groups[row]]++;
      }
    } else {
      for (int row = 0; row < rows; row++) {
        counts[groups[row]] += 1 - (nulls[row] ? 1 : 0);
      }
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    int count = to - from;
    boolean[] nulls = values.nulls();
    if (nulls != null) {
      for (int row = from; row < to; row++) {
        count -= nulls[row] ? 1 : 0;
      }
    }
    cells[group] += count;
  }

  @Override
  public void combine(int into, int from) {
    cells[into] += cells[from];
  }

  @Override
  public Vector results(int from, int to) {
    return results(from, to, VectorArena.HEAP);
  }

  @Override
  Vector results(int from, int to, VectorArena arena) {
    return firstCells(from, to, null, arena);
  }

  @Override
  public void merge(Vector states, int[] groups) {
    long[] counts = ((LongVector) states).values();
    for (int row = 0; row < states.size(); row++) {
      cells[groups[row]] += states.isNull(row) ? 0 : counts[row];
    }
  }

  /** Adds each row's one or zero to its group. */
  void addCounted(int[] counted, int rows, int[] groups) {
    prefetch(groups, rows);
    long[] counts = cells;
    for (int row = 0; row < rows; row++) {
      counts[groups[row]] += counted[row];
    }
  }
}
