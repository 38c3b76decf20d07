package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A vector of DOUBLEs. */
public final class DoubleVector extends Vector {
  private final double[] values;

  public DoubleVector(double[] values, boolean @Nullable [] nulls, int size) {
    this(values, nulls, size, VectorArena.HEAP);
  }

  public DoubleVector(double[] values, boolean @Nullable [] nulls, int size, VectorArena arena) {
    super(size, nulls, arena);
    Objects.checkFromToIndex(0, size, values.length);
    this.values = values;
  }

  public static DoubleVector of(double... values) {
    return new DoubleVector(values, null, values.length);
  }

  /**
   * Builds a vector with one call for each row. The hottest kernels avoid that cost with their own
   * loops.
   */
  public static DoubleVector generate(int size, IntToDoubleFunction valueOfRow) {
    double[] values = new double[size];
    Arrays.setAll(values, valueOfRow);
    return of(values);
  }

  public double[] values() {
    return values;
  }

  @Override
  public DoubleVector withNulls(boolean @Nullable [] replacement) {
    return new DoubleVector(values, replacement, size(), arena());
  }

  @Override
  public DoubleVector gather(int[] rows, int count) {
    return gather(rows, count, arena());
  }

  @Override
  public DoubleVector gather(int[] rows, int count, VectorArena into) {
    return new DoubleVector(
        ArrayGathers.gather(values, rows, count, into),
        NullMasks.gather(nulls(), rows, count, into),
        count,
        into);
  }

  @Override
  public DoubleVector slice(int from, int to) {
    return slice(from, to, arena());
  }

  private DoubleVector slice(int from, int to, VectorArena into) {
    return new DoubleVector(
        into.copyOf(values, from, to), NullMasks.slice(nulls(), from, to), to - from, into);
  }

  @Override
  public DoubleVector drawingFrom(VectorArena other) {
    return new DoubleVector(values, nulls(), size(), other);
  }

  @Override
  public DoubleVector head(int count) {
    return new DoubleVector(values, nulls(), count, arena());
  }

  @Override
  public DoubleVector repeat(int row, int count) {
    double[] repeated = new double[count];
    Arrays.fill(repeated, values[row]);
    return new DoubleVector(repeated, NullMasks.repeat(isNull(row), count), count);
  }

  @Override
  public DoubleVector compact() {
    return needsCopyToKeep(values.length) ? slice(0, size(), VectorArena.HEAP) : this;
  }

  @Override
  public long retainedBytes() {
    return overheadBytes() + (long) Double.BYTES * values.length;
  }

  @Override
  Value presentValue(int row, DataType type) {
    return new Value.Real(values[row]);
  }

  @Override
  Vector blank(int count) {
    return of(new double[count]);
  }
}
