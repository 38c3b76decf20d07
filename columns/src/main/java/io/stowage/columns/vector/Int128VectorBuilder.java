package io.stowage.columns.vector;

import io.stowage.model.type.Value;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Builds DECIMALs of any size: a {@link LongVector} until a value needs a {@link Int128Vector}. */
public final class Int128VectorBuilder extends VectorBuilder {
  private long[] low;
  private long @Nullable [] high;

  public Int128VectorBuilder(int capacity) {
    super(capacity);
    low = new long[capacity];
  }

  public void append(long highBits, long lowBits) {
    reserve(1);
    put(size, highBits, lowBits);
    size++;
  }

  public void append(BigInteger unscaled) {
    append(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
  }

  @Override
  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else {
      reserve(1);
      copy(source, row, size);
      size++;
    }
  }

  @Override
  public Vector build() {
    return high == null
        ? new LongVector(low, nulls, size)
        : new Int128Vector(high, low, nulls, size);
  }

  @Override
  public long retainedBytes() {
    return overheadBytes() + (high == null ? 1L : 2L) * Long.BYTES * low.length;
  }

  @Override
  void appendPresent(Value value) {
    append(((Value.Exact) value).value().unscaledValue());
  }

  @Override
  void copyRange(Vector source, int from, int count) {
    if (high == null && source instanceof LongVector narrow) {
      System.arraycopy(narrow.values(), from, low, size, count);
      return;
    }
    for (int i = 0; i < count; i++) {
      copy(source, from + i, size + i);
    }
  }

  @Override
  void copyRows(Vector source, int[] rows, int from, int count) {
    if (high == null && source instanceof LongVector narrow) {
      long[] values = narrow.values();
      for (int i = 0; i < count; i++) {
        low[size + i] = values[rows[from + i]];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      copy(source, rows[from + i], size + i);
    }
  }

  @Override
  void resize(int newCapacity) {
    low = Arrays.copyOf(low, newCapacity);
    high = high == null ? null : Arrays.copyOf(high, newCapacity);
  }

  private void copy(Vector source, int row, int at) {
    if (source instanceof Int128Vector wide) {
      put(at, wide.high()[row], wide.low()[row]);
    } else {
      long value = ((LongVector) source).values()[row];
      put(at, value >> 63, value);
    }
  }

  private void put(int at, long highBits, long lowBits) {
    if (high == null && highBits != lowBits >> 63) {
      high = new long[low.length];
      for (int i = 0; i < at; i++) {
        high[i] = low[i] >> 63;
      }
    }
    low[at] = lowBits;
    if (high != null) {
      high[at] = highBits;
    }
  }
}
