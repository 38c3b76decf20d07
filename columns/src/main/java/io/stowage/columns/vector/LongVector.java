package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * BOOLEANs (0 or 1), integers, DATEs, TIMESTAMPs, and unscaled DECIMALs that fit 64 bits.
 *
 * <p>It has one of two widths. A wide vector holds the values. A coded one holds 32-bit codes, and
 * a row's value is {@code base + step * code}. TIMESTAMPs of whole minutes look like this:
 *
 * <pre>
 *   values   09:00, 09:07, 09:02
 *   coded    base 09:00, step one minute, codes 0, 7, 2, maxCode 7
 * </pre>
 *
 * <p>Codes are ordered as their values are. Every code, even that of a NULL, is from 0 to {@link
 * #maxCode}, so it can index a table. Width, base and step may change from batch to batch. A kernel
 * that does not care reads either width through {@link #values}.
 */
public final class LongVector extends Vector {
  /** The codes that all constant vectors share. A partial aggregate pads rows with many NULLs. */
  private static final int[] ZEROS = new int[NullMasks.SHARED_ROWS];

  private static final long[] NO_VALUES = {};

  private final long[] values;
  private final int @Nullable [] codes;
  private final long base;
  private final long step;
  private final int maxCode;
  private final long min;
  private final long max;
  private volatile long @Nullable [] widened;

  public LongVector(long[] values, boolean @Nullable [] nulls, int size) {
    this(values, nulls, size, VectorArena.HEAP);
  }

  public LongVector(long[] values, boolean @Nullable [] nulls, int size, VectorArena arena) {
    this(values, null, 0, 1, 0, Long.MIN_VALUE, Long.MAX_VALUE, nulls, size, arena);
  }

  private LongVector(
      long[] values,
      int @Nullable [] codes,
      long base,
      long step,
      int maxCode,
      long min,
      long max,
      boolean @Nullable [] nulls,
      int size,
      VectorArena arena) {
    super(size, nulls, arena);
    Objects.checkFromToIndex(0, size, codes == null ? values.length : codes.length);
    this.values = values;
    this.codes = codes;
    this.base = base;
    this.step = step;
    this.maxCode = maxCode;
    this.min = min;
    this.max = max;
  }

  /**
   * A coded vector. The step must be positive, and the value of {@code maxCode} must fit a long.
   */
  public static LongVector coded(
      int[] codes,
      long base,
      long step,
      int maxCode,
      boolean @Nullable [] nulls,
      int size,
      VectorArena arena) {
    if (step < 1
        || maxCode < 0
        || Math.multiplyHigh(step, maxCode) != 0
        || Long.compareUnsigned(step * maxCode, Long.MAX_VALUE - base) > 0) {
      throw new IllegalArgumentException(
          "%d + %d * %d is no 64-bit value".formatted(base, step, maxCode));
    }
    return new LongVector(
        NO_VALUES, codes, base, step, maxCode, base, base + step * maxCode, nulls, size, arena);
  }

  /** A wide vector whose rows, unless they are NULL, are from {@code min} to {@code max}. */
  public static LongVector bounded(
      long[] values, long min, long max, boolean @Nullable [] nulls, int size, VectorArena arena) {
    return new LongVector(values, null, 0, 1, 0, min, max, nulls, size, arena);
  }

  /** BOOLEANs, from an array of zeros and ones. */
  public static LongVector truths(
      int[] truths, boolean @Nullable [] nulls, int size, VectorArena arena) {
    return coded(truths, 0, 1, 1, nulls, size, arena);
  }

  /** One value, {@code size} times. */
  public static LongVector constant(long value, int size) {
    return coded(
        size <= ZEROS.length ? ZEROS : new int[size], value, 1, 0, null, size, VectorArena.HEAP);
  }

  public static LongVector of(long... values) {
    return new LongVector(values, null, values.length);
  }

  /**
   * Builds a vector with one call for each row. The hottest kernels avoid that cost with their own
   * loops.
   */
  public static LongVector generate(int size, IntToLongFunction valueOfRow) {
    long[] values = new long[size];
    Arrays.setAll(values, valueOfRow);
    return of(values);
  }

  private static LongVector ofNulls(int size) {
    return constant(0, size).withNulls(NullMasks.all(size));
  }

  /** The codes. Absent if the vector is wide. */
  public int @Nullable [] codes() {
    return codes;
  }

  /** The value of the code 0. */
  public long base() {
    return base;
  }

  /** The difference between the values of neighbouring codes. It is 1 in a wide vector. */
  public long step() {
    return step;
  }

  /** No code is larger. */
  public int maxCode() {
    return maxCode;
  }

  /** No row that is not NULL is smaller. There may be none that is as small. */
  public long min() {
    return min;
  }

  /** No row that is not NULL is larger. There may be none that is as large. */
  public long max() {
    return max;
  }

  /** Whether every row that is not NULL is known to be {@link #min}. */
  public boolean isConstant() {
    return min == max;
  }

  public long get(int row) {
    return codes == null ? values[row] : base + step * codes[row];
  }

  /** The values of either width. A coded vector computes them on first use, and then keeps them. */
  public long[] values() {
    return codes == null ? values : widened();
  }

  private long[] widened() {
    long[] known = widened;
    if (known == null) {
      known = arena().longs(size());
      copyTo(0, known, 0, size());
      widened = known;
    }
    return known;
  }

  /** The values, which must fit 32 bits, as those of BOOLEANs do. */
  public int[] ints() {
    if (codes != null) {
      return base == 0 && step == 1
          ? codes
          : IntArrays.linear((int) base, (int) step, codes, size(), arena());
    }
    int[] ints = arena().ints(size());
    for (int row = 0; row < size(); row++) {
      ints[row] = (int) get(row);
    }
    return ints;
  }

  /** Writes the values of {@code count} rows, from the row {@code from} on. */
  public void copyTo(int from, long[] into, int at, int count) {
    if (codes == null) {
      System.arraycopy(values, from, into, at, count);
    } else if (maxCode == 0) {
      Arrays.fill(into, at, at + count, base);
    } else {
      widen(codes, from, base, step, into, at, count);
    }
  }

  private static void widen(
      int[] codes, int from, long base, long step, long[] into, int at, int count) {
    for (int i = 0; i < count; i++) {
      into[at + i] = base + step * codes[from + i];
    }
  }

  /** The same rows, with bounds that some of them reach. If all are NULL, the bounds stay. */
  public LongVector tight() {
    boolean[] nulls = nulls();
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    int size = size();
    if (codes != null && nulls == null && size > 0) {
      CodeRange range = CodeRange.of(codes, size);
      least = base + step * range.least();
      most = base + step * range.most();
    } else if (codes != null && nulls != null) {
      int first = Integer.MAX_VALUE;
      int last = -1;
      for (int i = 0; i < size; i++) {
        int code = codes[i] | -(nulls[i] ? 1 : 0);
        first = Math.min(first, code & Integer.MAX_VALUE);
        last = Math.max(last, code);
      }
      if (last >= 0) {
        least = base + step * first;
        most = base + step * last;
      }
    } else {
      for (int i = 0; i < size; i++) {
        if (nulls == null || !nulls[i]) {
          least = Math.min(least, values[i]);
          most = Math.max(most, values[i]);
        }
      }
    }
    return least > most
        ? this
        : new LongVector(values, codes, base, step, maxCode, least, most, nulls, size, arena());
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public LongVector withNulls(boolean @Nullable [] replacement) {
    if (replacement == nulls()) {
      return this;
    }
    if (nulls() == null) {
      return with(values, codes, replacement, size(), arena());
    }
    // The bounds say nothing of a row that was NULL until now.
    return codes == null
        ? new LongVector(values, replacement, size(), arena())
        : coded(codes, base, step, maxCode, replacement, size(), arena());
  }

  @Override
  public LongVector gather(int[] rows, int count) {
    return gather(rows, count, arena());
  }

  @Override
  public LongVector gather(int[] rows, int count, VectorArena into) {
    if (isAllNull()) {
      return ofNulls(count);
    }
    boolean[] nulls = NullMasks.gather(nulls(), rows, count, into);
    if (codes != null && maxCode == 0) {
      return constant(base, count).withNulls(nulls);
    }
    return codes == null
        ? with(ArrayGathers.gather(values, rows, count, into), null, nulls, count, into)
        : with(NO_VALUES, ArrayGathers.gather(codes, rows, count, into), nulls, count, into);
  }

  @Override
  public LongVector slice(int from, int to) {
    return slice(from, to, arena());
  }

  private LongVector slice(int from, int to, VectorArena into) {
    if (isAllNull()) {
      return ofNulls(to - from);
    }
    boolean[] nulls = NullMasks.slice(nulls(), from, to);
    return codes == null
        ? with(into.copyOf(values, from, to), null, nulls, to - from, into)
        : with(
            NO_VALUES,
            sharesCodes() ? codes : into.copyOf(codes, from, to),
            nulls,
            to - from,
            into);
  }

  @Override
  public LongVector drawingFrom(VectorArena other) {
    return with(values, codes, nulls(), size(), other);
  }

  @Override
  public LongVector head(int count) {
    return count == size() ? this : with(values, codes, nulls(), count, arena());
  }

  @Override
  public LongVector repeat(int row, int count) {
    return isNull(row) ? ofNulls(count) : constant(get(row), count);
  }

  @Override
  public LongVector compact() {
    return needsCopyToKeep(codes == null ? values.length : codes.length)
        ? slice(0, size(), VectorArena.HEAP)
        : widened == null ? this : with(values, codes, nulls(), size(), arena());
  }

  @Override
  public long retainedBytes() {
    long[] wide = codes == null ? values : widened;
    return overheadBytes()
        + (wide == null ? 0 : (long) Long.BYTES * wide.length)
        + (codes == null || sharesCodes() ? 0 : (long) Integer.BYTES * codes.length);
  }

  @Override
  Value presentValue(int row, DataType type) {
    return new Value.Whole(get(row));
  }

  @Override
  Vector blank(int count) {
    return constant(0, count);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean sharesCodes() {
    return codes == ZEROS;
  }

  /** Some of this vector's rows, in the same width and within the same bounds. */
  private LongVector with(
      long[] theirValues,
      int @Nullable [] theirCodes,
      boolean @Nullable [] nulls,
      int size,
      VectorArena arena) {
    return new LongVector(
        theirValues, theirCodes, base, step, maxCode, min, max, nulls, size, arena);
  }
}
