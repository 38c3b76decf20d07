package io.stowage.columns.vector;

import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.Arrays;

/** Builds a {@link LongVector}. */
public final class LongVectorBuilder extends VectorBuilder {
  private long[] values;

  public LongVectorBuilder(int capacity) {
    super(capacity);
    values = new long[capacity];
  }

  public void append(long value) {
    reserve(1);
    values[size++] = value;
  }

  @Override
  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else {
      append(((LongVector) source).get(row));
    }
  }

  @Override
  public LongVector build() {
    return new LongVector(values, nulls, size);
  }

  @Override
  public long retainedBytes() {
    return overheadBytes() + (long) Long.BYTES * values.length;
  }

  @Override
  void appendPresent(Value value) {
    append(
        value instanceof Value.Exact(BigDecimal exact)
            ? exact.unscaledValue().longValueExact()
            : ((Value.Whole) value).value());
  }

  @Override
  void copyRange(Vector source, int from, int count) {
    ((LongVector) source).copyTo(from, values, size, count);
  }

  @Override
  void copyRows(Vector source, int[] rows, int from, int count) {
    LongVector longs = (LongVector) source;
    for (int i = 0; i < count; i++) {
      values[size + i] = longs.get(rows[from + i]);
    }
  }

  @Override
  void resize(int newCapacity) {
    values = Arrays.copyOf(values, newCapacity);
  }
}
