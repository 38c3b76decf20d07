package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * NUMERICs, each with its own scale: 1.5 and 1.50 are equal, and yet print differently. The vector
 * takes the cheapest of three forms that holds its rows.
 *
 * <pre>
 *   rows               unscaled      scales              exceptions
 *   1.50, 2.25         150, 225      2, for all rows
 *   1.5, 2.25          15, 225       1, 2
 *   1.5, 1e60, NaN     15, 0, 0      1, EXCEPTIONAL x2   null, 1e60, NaN
 * </pre>
 *
 * <p>A row is exceptional if it is NaN or an infinity, if its unscaled value needs more than 128
 * bits, or if its scale is above {@link #MAX_INLINE_SCALE}, and never otherwise.
 *
 * <p>The form may change from batch to batch. If the type declares a scale, every row that is not
 * NULL and is finite has that scale. A vector of only NULLs may have any.
 */
public final class NumericVector extends Vector {
  /** The largest scale of a row that is not exceptional. */
  public static final int MAX_INLINE_SCALE = Byte.MAX_VALUE;

  /** Stands in for the scale of an exceptional row, whose unscaled value is zero. */
  public static final byte EXCEPTIONAL = -1;

  private final Vector unscaled;
  private final int scale;
  private final byte @Nullable [] scales;
  private final @Nullable Value @Nullable [] exceptions;

  NumericVector(
      Vector unscaled,
      int scale,
      byte @Nullable [] scales,
      @Nullable Value @Nullable [] exceptions) {
    super(unscaled.size(), unscaled.nulls());
    if (!(unscaled instanceof LongVector || unscaled instanceof Int128Vector)) {
      throw new IllegalArgumentException("unscaled values must be whole numbers");
    }
    this.unscaled = unscaled;
    this.scale = Objects.checkIndex(scale, MAX_INLINE_SCALE + 1);
    this.scales = scales;
    this.exceptions = exceptions;
  }

  /**
   * Rows of one scale, from 0 to {@link #MAX_INLINE_SCALE}.
   *
   * @param unscaled a {@link LongVector} or an {@link Int128Vector}, which also says what is NULL
   */
  public static NumericVector of(Vector unscaled, int scale) {
    return new NumericVector(unscaled, scale, null, null);
  }

  /** Rows with a scale each, none of them exceptional. The array is dropped if they all agree. */
  public static NumericVector of(Vector unscaled, byte[] scales) {
    return simplest(unscaled, scales, null);
  }

  /** The unscaled values, as a {@link LongVector} or an {@link Int128Vector} with the same NULLs. */
  public Vector unscaled() {
    return unscaled;
  }

  /** Whether all rows are known to share one {@link #scale()}. Then none is exceptional. */
  public boolean hasOneScale() {
    return scales == null;
  }

  /** The scale of all rows, if the vector {@link #hasOneScale}. */
  public int scale() {
    if (scales != null) {
      throw new IllegalStateException("the rows have no common scale");
    }
    return scale;
  }

  /** A row's scale, or {@link #EXCEPTIONAL}. */
  public int scale(int row) {
    return scales == null ? scale : scales[row];
  }

  /** Each row's {@link #scale(int)}. Absent if the vector {@link #hasOneScale}. */
  public byte @Nullable [] scales() {
    return scales;
  }

  /** False if no row is exceptional. If true, there may still be none. */
  public boolean mayHaveExceptions() {
    return exceptions != null;
  }

  public boolean isExceptional(int row) {
    return scales != null && scales[row] == EXCEPTIONAL;
  }

  /** The low 64 bits of each unscaled value. */
  public long[] low() {
    return unscaled instanceof Int128Vector wide ? wide.low() : ((LongVector) unscaled).values();
  }

  /** The high 64 bits of each unscaled value. Absent if all are known to fit the low ones. */
  public long @Nullable [] high() {
    return unscaled instanceof Int128Vector wide ? wide.high() : null;
  }

  /** The high 64 bits of a row's unscaled value. */
  public long high(int row) {
    return unscaled instanceof Int128Vector wide ? wide.high()[row] : low()[row] >> 63;
  }

  /** Whether a row is neither NaN nor an infinity. */
  public boolean isFinite(int row) {
    return !isExceptional(row) || exception(row) instanceof Value.Exact;
  }

  /** A row that {@link #isFinite}, whether or not it is NULL. */
  public BigDecimal decimal(int row) {
    if (isExceptional(row)) {
      return ((Value.Exact) exception(row)).value();
    }
    return unscaled instanceof Int128Vector wide && wide.high()[row] != wide.low()[row] >> 63
        ? new BigDecimal(wide.unscaled(row), scale(row))
        : BigDecimal.valueOf(low()[row], scale(row));
  }

  /**
   * A row, whether or not it is NULL: a {@link Value.Exact}, or a {@link Value.Real} for NaN and
   * the infinities.
   */
  public Value number(int row) {
    return isExceptional(row) ? exception(row) : new Value.Exact(decimal(row));
  }

  @Override
  public NumericVector withNulls(boolean @Nullable [] replacement) {
    return new NumericVector(unscaled.withNulls(replacement), scale, scales, exceptions);
  }

  @Override
  public NumericVector gather(int[] rows, int count) {
    Vector gathered = unscaled.gather(rows, count);
    if (scales == null) {
      return of(gathered, scale);
    }
    byte[] theirScales = new byte[count];
    for (int i = 0; i < count; i++) {
      theirScales[i] = scales[rows[i]];
    }
    @Nullable Value[] theirExceptions = null;
    if (exceptions != null) {
      theirExceptions = new Value[count];
      for (int i = 0; i < count; i++) {
        theirExceptions[i] = exceptions[rows[i]];
      }
    }
    return simplest(gathered, theirScales, theirExceptions);
  }

  @Override
  public NumericVector slice(int from, int to) {
    return scales == null
        ? of(unscaled.slice(from, to), scale)
        : simplest(
            unscaled.slice(from, to),
            Arrays.copyOfRange(scales, from, to),
            exceptions == null ? null : Arrays.copyOfRange(exceptions, from, to));
  }

  @Override
  public NumericVector head(int count) {
    return new NumericVector(unscaled.head(count), scale, scales, exceptions);
  }

  @Override
  public NumericVector repeat(int row, int count) {
    if (isExceptional(row)) {
      int[] rows = new int[count];
      Arrays.fill(rows, row);
      return gather(rows, count);
    }
    return of(unscaled.repeat(row, count), scale(row));
  }

  @Override
  public NumericVector compact() {
    NumericVector rows = scales == null ? this : slice(0, size());
    return new NumericVector(rows.unscaled.compact(), rows.scale, rows.scales, rows.exceptions);
  }

  @Override
  public long retainedBytes() {
    long bytes = unscaled.retainedBytes() + (scales == null ? 0 : scales.length);
    for (int i = 0; exceptions != null && i < exceptions.length; i++) {
      bytes += Integer.BYTES + heapBytes(exceptions[i]);
    }
    return bytes;
  }

  @Override
  Value presentValue(int row, DataType type) {
    return number(row);
  }

  @Override
  Vector blank(int count) {
    return of(LongVector.of(new long[count]), scale);
  }

  /** The heap of an exceptional row's objects. */
  static long heapBytes(@Nullable Value exception) {
    if (exception == null) {
      return 0;
    }
    return exception instanceof Value.Exact(BigDecimal exact)
        ? 112L + exact.unscaledValue().bitLength() / Byte.SIZE
        : 24;
  }

  /** Drops the scales if the rows that are not NULL agree, and the exceptions if none is used. */
  static NumericVector simplest(
      Vector unscaled, byte[] scales, @Nullable Value @Nullable [] exceptions) {
    int anyHas = 0;
    int allHave = -1;
    int anyRow = 0;
    for (int i = 0; i < unscaled.size(); i++) {
      anyRow |= scales[i];
      if (!unscaled.isNull(i)) {
        anyHas |= scales[i];
        allHave &= scales[i];
      }
    }
    boolean agree = anyHas >= 0 && (anyHas == allHave || allHave == -1);
    return agree
        ? of(unscaled, anyHas)
        : new NumericVector(
            unscaled, 0, scales, anyRow < 0 ? Objects.requireNonNull(exceptions) : null);
  }

  private Value exception(int row) {
    return Objects.requireNonNull(Objects.requireNonNull(exceptions)[row]);
  }
}
