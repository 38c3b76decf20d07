package io.stowage.execution.aggregate;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import java.util.Arrays;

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
    for (int row = 0; row < rows; row++) {
      counts[groups[row]] += nulls != null && nulls[row] ? 0 : 1;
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
    return LongVector.of(Arrays.copyOfRange(cells, from, to));
  }

  @Override
  void merge(Vector states, int[] groups) {
    long[] counts = ((LongVector) states).values();
    for (int row = 0; row < states.size(); row++) {
      cells[groups[row]] += states.isNull(row) ? 0 : counts[row];
    }
  }
}
