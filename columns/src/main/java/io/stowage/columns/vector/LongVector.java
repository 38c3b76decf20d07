package io.stowage.columns.vector;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** BOOLEANs (0 or 1), integers, DATEs, TIMESTAMPs, and unscaled DECIMALs that fit 64 bits. */
public final class LongVector extends Vector {
  /**
   * The values array that all vectors of only NULLs share. A partial aggregate pads each row with
   * many NULLs.
   */
  private static final long[] UNREAD = new long[NullMasks.SHARED_ROWS];

  private final long[] values;

  public LongVector(long[] values, boolean @Nullable [] nulls, int size) {
    super(size, nulls);
    Objects.checkFromToIndex(0, size, values.length);
    this.values = values;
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
    return new LongVector(
        size <= UNREAD.length ? UNREAD : new long[size], NullMasks.all(size), size);
  }

  public long[] values() {
    return values;
  }

  @Override
  public LongVector withNulls(boolean @Nullable [] replacement) {
    return new LongVector(values, replacement, size());
  }

  @Override
  public LongVector gather(int[] rows, int count) {
    if (isAllNull()) {
      return ofNulls(count);
    }
    return new LongVector(
        gather(values, rows, count), NullMasks.gather(nulls(), rows, count), count);
  }

  @Override
  public LongVector slice(int from, int to) {
    if (isAllNull()) {
      return ofNulls(to - from);
    }
    return new LongVector(
        Arrays.copyOfRange(values, from, to), NullMasks.slice(nulls(), from, to), to - from);
  }

  @Override
  public LongVector head(int count) {
    return new LongVector(values, nulls(), count);
  }

  @Override
  public LongVector repeat(int row, int count) {
    return isNull(row) ? ofNulls(count) : of(filled(values[row], count));
  }

  @Override
  public LongVector compact() {
    return wastesSpace(values.length) ? slice(0, size()) : this;
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public long retainedBytes() {
    return overheadBytes() + (values == UNREAD ? 0 : (long) Long.BYTES * values.length);
  }

  @Override
  Value presentValue(int row, DataType type) {
    return new Value.Whole(values[row]);
  }

  @Override
  Vector blank(int count) {
    return of(new long[count]);
  }

  static long[] gather(long[] values, int[] rows, int count) {
    long[] gathered = new long[count];
    for (int i = 0; i < count; i++) {
      gathered[i] = values[rows[i]];
    }
    return gathered;
  }

  static long[] filled(long value, int count) {
    long[] filled = new long[count];
    Arrays.fill(filled, value);
    return filled;
  }
}
