package io.stowage.execution.aggregate;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.Arrays;

/**
 * BIT_AND or BIT_OR of integers. A group's first cell is an OR, and its second is 1 once it has
 * seen a value. An empty group's cells must be zero, so BIT_AND is computed as {@code ~(~a | ~b |
 * ...)}.
 */
final class BitwiseAccumulator extends FixedWidthAccumulator {
  /** XORed with each value and each result: all ones for BIT_AND, and zero for BIT_OR. */
  private final long flip;

  private BitwiseAccumulator(DataType type, long flip) {
    super(2, type.width());
    this.flip = flip;
  }

  static BitwiseAccumulator and(DataType type) {
    return new BitwiseAccumulator(type, -1);
  }

  static BitwiseAccumulator or(DataType type) {
    return new BitwiseAccumulator(type, 0);
  }

  @Override
  void addRows(Vector values, int[] groups) {
    long[] longs = ((LongVector) values).values();
    for (int row = 0; row < values.size(); row++) {
      if (!values.isNull(row)) {
        addValue(groups[row], longs[row]);
      }
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    long[] longs = ((LongVector) values).values();
    for (int row = from; row < to; row++) {
      if (!values.isNull(row)) {
        addValue(group, longs[row]);
      }
    }
  }

  @Override
  public void combine(int into, int from) {
    cells[2 * into] |= cells[2 * from];
    cells[2 * into + 1] |= cells[2 * from + 1];
  }

  @Override
  public Vector results(int from, int to) {
    long[] results = new long[to - from];
    Arrays.setAll(results, i -> cells[2 * (from + i)] ^ flip);
    return new LongVector(results, emptyGroups(from, to), results.length);
  }

  private void addValue(int group, long value) {
    cells[2 * group] |= value ^ flip;
    cells[2 * group + 1] = 1;
  }
}
