package io.stowage.storage.format;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;

/**
 * How one file stores a column. Two SQL types have a narrow form, which is still standard Parquet:
 *
 * <ul>
 *   <li>TIMESTAMPs of whole milliseconds are stored in that unit, which saves ten bits a value.
 *   <li>A DECIMAL of more than 18 digits, as every SUM returns, is stored as one of 18 digits if
 *       its values fit. Parquet can bit-pack those, and has no such encoding for sixteen-byte
 *       values.
 * </ul>
 *
 * <p>Only encoded values and Parquet's own footer are in the narrow form. The file's index, and all
 * that a scan returns, are in the SQL type.
 */
public record ColumnStorageType(DataType sqlType, boolean narrow) {

  private static final long MICROS_PER_MILLI = 1000;
  private static final int NARROW_DIGITS = 18;
  private static final long NARROW_DECIMAL_LIMIT = 1_000_000_000_000_000_000L;

  public static ColumnStorageType full(DataType type) {
    return new ColumnStorageType(type, false);
  }

  /** The narrow form of a type that has one, and otherwise the full form. */
  public static ColumnStorageType narrowest(DataType type) {
    boolean wideDecimal =
        ParquetPhysicalType.of(type) == ParquetPhysicalType.INT128 && type.scale() <= NARROW_DIGITS;
    return new ColumnStorageType(type, wideDecimal || isTimestamp(type));
  }

  public ParquetPhysicalType physicalType() {
    return ParquetPhysicalType.of(declaredType());
  }

  /** The type in Parquet's schema, apart from the unit of a TIMESTAMP. */
  DataType declaredType() {
    return narrow && !inMilliseconds() ? DataType.decimal(NARROW_DIGITS, sqlType.scale()) : sqlType;
  }

  boolean inMilliseconds() {
    return narrow && isTimestamp(sqlType);
  }

  private static boolean isTimestamp(DataType type) {
    return type.equals(DataType.TIMESTAMP) || type.equals(DataType.TIMESTAMPTZ);
  }

  /** Whether all of a vector's values can be stored in this form. */
  public boolean holds(Vector vector) {
    if (!narrow) {
      return true;
    }
    if (!(asLongsIfPossible(vector) instanceof LongVector longs)) {
      return false;
    }
    long[] values = longs.values();
    boolean millis = inMilliseconds();
    for (int row = 0; row < longs.size(); row++) {
      long value = values[row];
      boolean fits =
          millis
              ? value % MICROS_PER_MILLI == 0
              : -NARROW_DECIMAL_LIMIT < value && value < NARROW_DECIMAL_LIMIT;
      if (!fits && !longs.isNull(row)) {
        return false;
      }
    }
    return true;
  }

  /** Converts values that this form {@link #holds} for encoding. */
  public Vector toStored(Vector present) {
    if (!inMilliseconds()) {
      return narrow ? asLongsIfPossible(present) : present;
    }
    long[] micros = ((LongVector) present).values();
    long[] millis = new long[present.size()];
    for (int row = 0; row < millis.length; row++) {
      millis[row] = micros[row] / MICROS_PER_MILLI;
    }
    return LongVector.of(millis);
  }

  Value toStored(Value value) {
    return inMilliseconds() && value instanceof Value.Whole(long micros)
        ? new Value.Whole(micros / MICROS_PER_MILLI)
        : value;
  }

  /** Converts a page that has just been decoded to the SQL type, in place. */
  public Vector fromStored(Vector page) {
    if (inMilliseconds()) {
      long[] values = ((LongVector) page).values();
      for (int row = 0; row < page.size(); row++) {
        values[row] *= MICROS_PER_MILLI;
      }
    }
    return page;
  }

  private static Vector asLongsIfPossible(Vector vector) {
    return vector instanceof Int128Vector wide ? wide.narrow() : vector;
  }
}
