package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.Int128VectorBuilder;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;

/** MIN or MAX of DECIMALs of more than 18 digits. */
final class WideDecimalMinMaxAccumulator extends FixedWidthAccumulator {
  private final boolean greatest;

  WideDecimalMinMaxAccumulator(boolean greatest) {
    super(3, 2 * Long.BYTES);
    this.greatest = greatest;
  }

  @Override
  void addRows(Vector values, int[] groups) {
    for (int row = 0; row < values.size(); row++) {
      offerRow(values, row, groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    for (int row = from; row < to; row++) {
      offerRow(values, row, group);
    }
  }

  @Override
  public void combine(int into, int from) {
    if (cells[3 * from + 2] != 0) {
      offer(into, cells[3 * from], cells[3 * from + 1]);
    }
  }

  @Override
  public Vector results(int from, int to) {
    Int128VectorBuilder results = new Int128VectorBuilder(to - from);
    for (int group = from; group < to; group++) {
      results.append(cells[3 * group], cells[3 * group + 1]);
    }
    return results.build().withNulls(emptyGroups(from, to));
  }

  private void offerRow(Vector values, int row, int group) {
    if (values.isNull(row)) {
      return;
    }
    if (values instanceof Int128Vector wide) {
      offer(group, wide.high()[row], wide.low()[row]);
    } else {
      long value = ((LongVector) values).values()[row];
      offer(group, value >> 63, value);
    }
  }

  private void offer(int group, long high, long low) {
    int at = 3 * group;
    boolean above =
        high == cells[at] ? Long.compareUnsigned(low, cells[at + 1]) > 0 : high > cells[at];
    if (above == greatest || cells[at + 2] == 0) {
      cells[at] = high;
      cells[at + 1] = low;
      cells[at + 2] = 1;
    }
  }
}
