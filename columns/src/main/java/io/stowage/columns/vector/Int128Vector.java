package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whole numbers of 128 bits, in two's complement: the unscaled values of a {@link NumericVector}
 * that do not fit a {@link LongVector}. No column of a batch has this form by itself.
 */
public final class Int128Vector extends Vector {
  private final long[] high;
  private final long[] low;

  public Int128Vector(long[] high, long[] low, boolean @Nullable [] nulls, int size) {
    super(size, nulls, VectorArena.HEAP);
    Objects.checkFromToIndex(0, size, Math.min(high.length, low.length));
    this.high = high;
    this.low = low;
  }

  /** DECIMALs of either form, in this one. */
  public static Int128Vector widen(Vector decimals) {
    if (decimals instanceof Int128Vector wide) {
      return wide;
    }
    long[] low = ((LongVector) decimals).values();
    long[] high = new long[decimals.size()];
    for (int i = 0; i < high.length; i++) {
      high[i] = low[i] >> 63;
    }
    return new Int128Vector(high, low, decimals.nulls(), high.length);
  }

  /** A {@link LongVector} if every value fits one, and otherwise this. */
  public Vector narrow() {
    for (int i = 0; i < size(); i++) {
      if (high[i] != low[i] >> 63 && !isNull(i)) {
        return this;
      }
    }
    return new LongVector(low, nulls(), size());
  }

  public long[] high() {
    return high;
  }

  public long[] low() {
    return low;
  }

  public BigInteger unscaled(int row) {
    return toBigInteger(high[row], low[row]);
  }

  public static BigInteger toBigInteger(long high, long low) {
    return high == low >> 63
        ? BigInteger.valueOf(low)
        : new BigInteger(ByteBuffer.allocate(16).putLong(high).putLong(low).array());
  }

  @Override
  public Int128Vector withNulls(boolean @Nullable [] replacement) {
    return new Int128Vector(high, low, replacement, size());
  }

  @Override
  public Int128Vector gather(int[] rows, int count) {
    return gather(rows, count, arena());
  }

  @Override
  public Int128Vector gather(int[] rows, int count, VectorArena into) {
    return new Int128Vector(
        ArrayGathers.gather(high, rows, count, into),
        ArrayGathers.gather(low, rows, count, into),
        NullMasks.gather(nulls(), rows, count, into),
        count);
  }

  @Override
  public Int128Vector slice(int from, int to) {
    return new Int128Vector(
        Arrays.copyOfRange(high, from, to),
        Arrays.copyOfRange(low, from, to),
        NullMasks.slice(nulls(), from, to),
        to - from);
  }

  @Override
  public Int128Vector head(int count) {
    return new Int128Vector(high, low, nulls(), count);
  }

  @Override
  public Int128Vector repeat(int row, int count) {
    return new Int128Vector(
        filled(high[row], count),
        filled(low[row], count),
        NullMasks.repeat(isNull(row), count),
        count);
  }

  @Override
  public Vector compact() {
    return (needsCopyToKeep(low.length) || needsCopyToKeep(high.length) ? slice(0, size()) : this)
        .narrow();
  }

  @Override
  public long retainedBytes() {
    return overheadBytes() + Long.BYTES * ((long) high.length + low.length);
  }

  @Override
  Value presentValue(int row, DataType type) {
    return new Value.Exact(new BigDecimal(unscaled(row), type.scale()));
  }

  @Override
  Vector blank(int count) {
    return LongVector.of(new long[count]);
  }

  private static long[] filled(long value, int count) {
    long[] filled = new long[count];
    Arrays.fill(filled, value);
    return filled;
  }
}
