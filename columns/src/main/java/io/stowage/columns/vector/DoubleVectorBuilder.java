package io.stowage.columns.vector;

import io.stowage.model.type.Value;
import java.util.Arrays;

/** Builds a {@link DoubleVector}. */
public final class DoubleVectorBuilder extends VectorBuilder {
  private double[] values;

  public DoubleVectorBuilder(int capacity) {
    super(capacity);
    values = new double[capacity];
  }

  public void append(double value) {
    reserve(1);
    values[size++] = value;
  }

  @Override
  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else {
      append(((DoubleVector) source).values()[row]);
    }
  }

  @Override
  public DoubleVector build() {
    return new DoubleVector(values, nulls, size);
  }

  @Override
  public long retainedBytes() {
    return overheadBytes() + (long) Double.BYTES * values.length;
  }

  @Override
  void appendPresent(Value value) {
    append(((Value.Real) value).value());
  }

  @Override
  void copyRange(Vector source, int from, int count) {
    System.arraycopy(((DoubleVector) source).values(), from, values, size, count);
  }

  @Override
  void copyRows(Vector source, int[] rows, int from, int count) {
    double[] sourceValues = ((DoubleVector) source).values();
    for (int i = 0; i < count; i++) {
      values[size + i] = sourceValues[rows[from + i]];
    }
  }

  @Override
  void resize(int newCapacity) {
    values = Arrays.copyOf(values, newCapacity);
  }
}
