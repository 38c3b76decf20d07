package io.stowage.columns.vector;

import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link NumericVector}. It starts with 64 bits and one scale, and adds the high words,
 * the scales and the exceptions each when the first row needs them.
 */
public final class NumericVectorBuilder extends VectorBuilder {
  /** The common scale before there is a row that is not NULL. */
  private static final int UNSET = -2;

  private long[] low;
  private long @Nullable [] high;
  private int commonScale = UNSET;
  private byte @Nullable [] scales;
  private @Nullable Value @Nullable [] exceptions;
  private long exceptionBytes;

  /** The scale of a result that has only NULLs. */
  private final int expectedScale;

  public NumericVectorBuilder(int capacity) {
    this(capacity, 0);
  }

  NumericVectorBuilder(int capacity, int expectedScale) {
    super(capacity);
    this.expectedScale = Math.clamp(expectedScale, 0, NumericVector.MAX_INLINE_SCALE);
    low = new long[capacity];
  }

  /** Appends {@code unscaled / 10^scale}, for any scale that is not negative. */
  public void append(long unscaled, int scale) {
    append(unscaled >> 63, unscaled, scale);
  }

  /** As {@link #append(long, int)}, for 128 bits. */
  public void append(long highBits, long lowBits, int scale) {
    reserve(1);
    if (scale > NumericVector.MAX_INLINE_SCALE) {
      BigInteger unscaled = Int128Vector.toBigInteger(highBits, lowBits);
      putException(size, new Value.Exact(new BigDecimal(unscaled, scale)));
    } else {
      put(size, highBits, lowBits, scale);
    }
    size++;
  }

  /** Appends a number with its scale. A negative scale, as in 1E+3, becomes zero. */
  public void append(BigDecimal number) {
    BigDecimal plain = number.scale() < 0 ? number.setScale(0) : number;
    BigInteger unscaled = plain.unscaledValue();
    if (unscaled.bitLength() < Long.SIZE) {
      append(unscaled.longValue(), plain.scale());
    } else if (unscaled.bitLength() < 2 * Long.SIZE) {
      append(unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue(), plain.scale());
    } else {
      reserve(1);
      putException(size++, new Value.Exact(plain));
    }
  }

  /** Appends a row with another scale, which must hold all its digits. */
  public void appendRowAt(NumericVector source, int row, int scale) {
    if (source.isNull(row) || !source.isFinite(row) || source.scale(row) == scale) {
      appendRow(source, row);
      return;
    }
    UnscaledRegister value = new UnscaledRegister();
    if (source.loadAt(row, scale, value)) {
      append(value.high(), value.low(), scale);
    } else {
      append(source.decimal(row).setScale(scale, RoundingMode.UNNECESSARY));
    }
  }

  @Override
  public void appendRow(Vector source, int row) {
    if (source.isNull(row)) {
      appendNull();
    } else {
      reserve(1);
      copy((NumericVector) source, row, size);
      size++;
    }
  }

  @Override
  public NumericVector build() {
    Vector unscaled =
        high == null ? new LongVector(low, nulls, size) : new Int128Vector(high, low, nulls, size);
    return scales == null
        ? NumericVector.of(unscaled, commonScale == UNSET ? expectedScale : commonScale)
        : new NumericVector(unscaled, 0, scales, exceptions);
  }

  @Override
  public void clear() {
    super.clear();
    high = null;
    commonScale = UNSET;
    scales = null;
    exceptions = null;
    exceptionBytes = 0;
  }

  @Override
  public long retainedBytes() {
    int rowBytes =
        (high == null ? 1 : 2) * Long.BYTES
            + (scales == null ? 0 : 1)
            + (exceptions == null ? 0 : Integer.BYTES);
    return overheadBytes() + (long) rowBytes * low.length + exceptionBytes;
  }

  @Override
  void appendPresent(Value value) {
    switch (value) {
      case Value.Exact(BigDecimal number) -> append(number);
      case Value.Real(double number) when !Double.isFinite(number) -> {
        reserve(1);
        putException(size++, value);
      }
      default -> throw new IllegalArgumentException(value + " is not a NUMERIC");
    }
  }

  @Override
  void copyRange(Vector source, int from, int count) {
    NumericVector numbers = (NumericVector) source;
    int present = from;
    while (present < from + count && numbers.isNull(present)) {
      present++;
    }
    if (present == from + count) {
      return;
    }
    if (takesLowWordsOnly(numbers)) {
      System.arraycopy(numbers.low(), from, low, size, count);
      return;
    }
    boolean plain = high == null && numbers.high() == null && !numbers.mayHaveExceptions();
    for (int i = 0; i < count; i++) {
      if (plain && scales != null) {
        ((LongVector) numbers.unscaled()).copyTo(from + i, low, size + i, count - i);
        System.arraycopy(numbers.scaleOfEachRow(), from + i, scales, size + i, count - i);
        return;
      }
      copy(numbers, from + i, size + i);
    }
  }

  @Override
  void copyRows(Vector source, int[] rows, int from, int count) {
    NumericVector numbers = (NumericVector) source;
    int present = from;
    while (present < from + count && numbers.isNull(rows[present])) {
      present++;
    }
    if (present == from + count) {
      return;
    }
    if (takesLowWordsOnly(numbers)) {
      long[] values = numbers.low();
      for (int i = 0; i < count; i++) {
        low[size + i] = values[rows[from + i]];
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      copy(numbers, rows[from + i], size + i);
    }
  }

  @Override
  void resize(int newCapacity) {
    low = Arrays.copyOf(low, newCapacity);
    high = high == null ? null : Arrays.copyOf(high, newCapacity);
    scales = scales == null ? null : Arrays.copyOf(scales, newCapacity);
    exceptions = exceptions == null ? null : Arrays.copyOf(exceptions, newCapacity);
  }

  /** Whether both sides have 64 bits and one scale, given that a row that is not NULL is taken. */
  private boolean takesLowWordsOnly(NumericVector source) {
    if (high != null || scales != null || !source.isNarrow()) {
      return false;
    }
    if (commonScale == UNSET) {
      commonScale = source.scale();
    }
    return commonScale == source.scale();
  }

  private void copy(NumericVector source, int row, int at) {
    if (source.isNull(row)) {
      return;
    }
    if (source.isExceptional(row)) {
      putException(at, source.number(row));
    } else {
      put(at, source.high(row), source.low()[row], source.scale(row));
    }
  }

  private void putException(int at, Value exception) {
    if (exceptions == null) {
      exceptions = new Value[low.length];
    }
    exceptions[at] = exception;
    exceptionBytes += NumericVector.heapBytes(exception);
    put(at, 0, 0, NumericVector.EXCEPTIONAL);
  }

  private void put(int at, long highBits, long lowBits, int scale) {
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
    if (scales != null) {
      scales[at] = (byte) scale;
    } else if (scale != commonScale) {
      putOtherScale(at, scale);
    }
  }

  private void putOtherScale(int at, int scale) {
    if (commonScale == UNSET && scale != NumericVector.EXCEPTIONAL) {
      commonScale = Objects.checkIndex(scale, NumericVector.MAX_INLINE_SCALE + 1);
      return;
    }
    scales = new byte[low.length];
    Arrays.fill(scales, 0, at, (byte) Math.max(commonScale, 0));
    scales[at] = (byte) scale;
  }
}
