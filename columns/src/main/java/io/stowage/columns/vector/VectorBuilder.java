package io.stowage.columns.vector;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects rows into a vector, growing as needed. Sources must be of the builder's type. */
public abstract sealed class VectorBuilder
    permits LongVectorBuilder, DoubleVectorBuilder, NumericVectorBuilder, TextVectorBuilder {
  static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 16;

  int size;
  boolean @Nullable [] nulls;
  private int capacity;

  VectorBuilder(int capacity) {
    this.capacity = capacity;
  }

  /** A builder with room for {@code capacity} rows to begin with. */
  public static VectorBuilder of(DataType type, int capacity) {
    return switch (type.form()) {
      case LONG -> new LongVectorBuilder(capacity);
      case NUMERIC -> new NumericVectorBuilder(capacity, type.scale());
      case DOUBLE -> new DoubleVectorBuilder(capacity);
      case BYTES -> new TextVectorBuilder(capacity);
    };
  }

  public final int size() {
    return size;
  }

  public void appendNull() {
    reserve(1);
    nullFlags()[size++] = true;
  }

  /** For tests and for small inputs only, because boxed values are slow. */
  public final void append(Value value) {
    if (value instanceof Value.Null) {
      appendNull();
    } else {
      appendPresent(value);
    }
  }

  public abstract void appendRow(Vector source, int row);

  /** Appends the source's rows from {@code from} up to {@code to}. */
  public final void appendRange(Vector source, int from, int to) {
    int count = to - from;
    reserve(count);
    copyRange(source, from, count);
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls != null) {
      System.arraycopy(sourceNulls, from, nullFlags(), size, count);
    }
    size += count;
  }

  /** Appends the source's rows {@code rows[from]} to {@code rows[to - 1]}. */
  public final void appendRows(Vector source, int[] rows, int from, int to) {
    int count = to - from;
    reserve(count);
    if ((source instanceof LongVector || source instanceof NumericVector) && source.isAllNull()) {
      Arrays.fill(nullFlags(), size, size + count, true);
      size += count;
      return;
    }
    copyRows(source, rows, from, count);
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls != null) {
      boolean[] flags = nullFlags();
      for (int i = 0; i < count; i++) {
        flags[size + i] = sourceNulls[rows[from + i]];
      }
    }
    size += count;
  }

  /** The rows so far, without copying. Appending may go on, and does not change the result. */
  public abstract Vector build();

  /**
   * Empties the builder and reuses its arrays. Vectors that were built before must not be read any
   * more.
   */
  public void clear() {
    if (nulls != null) {
      Arrays.fill(nulls, 0, size, false);
    }
    size = 0;
  }

  public abstract long retainedBytes();

  abstract void appendPresent(Value value);

  /** Writes values after the last row, where room has been reserved. */
  abstract void copyRange(Vector source, int from, int count);

  /** As {@link #copyRange}. */
  abstract void copyRows(Vector source, int[] rows, int from, int count);

  abstract void resize(int newCapacity);

  final void reserve(int count) {
    if (count > capacity - size) {
      capacity = grown(capacity, (long) size + count);
      resize(capacity);
      nulls = nulls == null ? null : Arrays.copyOf(nulls, capacity);
    }
  }

  final long overheadBytes() {
    return 64L + (nulls == null ? 0 : nulls.length);
  }

  static int grown(int length, long needed) {
    if (needed > MAX_ARRAY_LENGTH) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "one column of a batch would exceed 2 GB; use shorter values");
    }
    return Math.clamp(2L * length, (int) Math.max(needed, 8), MAX_ARRAY_LENGTH);
  }

  private boolean[] nullFlags() {
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    return nulls;
  }
}
