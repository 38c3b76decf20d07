package io.stowage.execution.aggregate;

import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;

/**
 * SUM of INTERVALs. A group's cells are its months, its days, the high and the low half of its
 * microseconds, and 1 once it has seen a value. Only a result can overflow, whatever the order of
 * the rows.
 */
final class IntervalSumAccumulator extends FixedWidthAccumulator {
  private static final int CELLS = 5;

  IntervalSumAccumulator() {
    super(CELLS, DataType.INTERVAL.width() + Interval.MOST_BYTES);
  }

  @Override
  void addRows(Vector values, int[] groups) {
    for (int row = 0; row < values.size(); row++) {
      addRow((TextVector) values, row, groups[row]);
    }
  }

  @Override
  public void addRange(Vector values, int from, int to, int group) {
    for (int row = from; row < to; row++) {
      addRow((TextVector) values, row, group);
    }
  }

  @Override
  public void combine(int into, int from) {
    int at = CELLS * from;
    if (cells[at + 4] != 0) {
      addParts(into, cells[at], cells[at + 1], cells[at + 2], cells[at + 3]);
    }
  }

  @Override
  public Vector results(int from, int to) {
    var out = new TextVectorBuilder(to - from, (long) Interval.MOST_BYTES * (to - from));
    byte[] bytes = new byte[Interval.MOST_BYTES];
    for (int at = CELLS * from; at < CELLS * to; at += CELLS) {
      if (cells[at + 4] == 0) {
        out.appendNull();
      } else if (cells[at + 2] != cells[at + 3] >> 63) {
        throw Interval.outOfRange();
      } else {
        out.append(
            bytes, 0, Interval.checked(cells[at], cells[at + 1], cells[at + 3]).writeTo(bytes));
      }
    }
    return out.build();
  }

  @Override
  int widestResult() {
    return Interval.MOST_BYTES;
  }

  private void addRow(TextVector values, int row, int group) {
    if (!values.isNull(row)) {
      Interval value = Interval.read(values.bytes(), values.start(row), values.end(row));
      addParts(group, value.months(), value.days(), value.micros() >> 63, value.micros());
    }
  }

  private void addParts(int group, long months, long days, long high, long low) {
    int at = CELLS * group;
    cells[at] += months;
    cells[at + 1] += days;
    cells[at + 3] += low;
    cells[at + 2] += high + (Long.compareUnsigned(cells[at + 3], low) < 0 ? 1 : 0);
    cells[at + 4] = 1;
  }
}
