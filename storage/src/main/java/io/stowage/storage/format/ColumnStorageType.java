package io.stowage.storage.format;

import io.stowage.columns.vector.Int128Vector;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.ScaleRange;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;

/**
 * How one file stores a column. Some SQL types have a narrow form, which is still standard Parquet:
 *
 * <ul>
 *   <li>TIMESTAMPs of whole milliseconds are stored in that unit, which saves ten bits a value.
 *   <li>A DECIMAL of more than 18 digits is stored as one of 18 digits if its values fit. Parquet
 *       can bit-pack those, and has no such encoding for sixteen-byte values.
 *   <li>A NUMERIC that is not one of Parquet's DECIMALs is always stored as one of 18 digits, with
 *       the scale of the file's first page.
 * </ul>
 *
 * <p>A page of NUMERICs that its column's form does not hold has an encoding of our own: see {@link
 * #isStandard}. Only encoded values and Parquet's own footer are in the narrow form. The file's
 * index, and all that a scan returns, are in the SQL type.
 *
 * @param scale that of the NUMERICs in standard pages, or {@link #NO_SCALE} before there is one
 */
public record ColumnStorageType(DataType sqlType, boolean narrow, int scale) {
  static final int NO_SCALE = -1;

  private static final long MICROS_PER_MILLI = 1000;
  private static final int NARROW_DIGITS = 18;
  private static final long NARROW_DECIMAL_LIMIT = 1_000_000_000_000_000_000L;

  public static ColumnStorageType full(DataType type) {
    return of(type, false);
  }

  /** The form that other programs read. Only that of an INTERVAL is not the full one. */
  public static ColumnStorageType exported(DataType type) {
    return type.equals(DataType.INTERVAL) ? new ColumnStorageType(type, true, 0) : full(type);
  }

  /** Whether it is a {@link ParquetInterval}. */
  public boolean isParquetInterval() {
    return narrow && sqlType.equals(DataType.INTERVAL);
  }

  /** The narrow form of a type that has one, and otherwise the full form. */
  public static ColumnStorageType narrowest(DataType type) {
    boolean wideDecimal =
        ParquetPhysicalType.of(type) == ParquetPhysicalType.INT128 && type.scale() <= NARROW_DIGITS;
    return of(type, wideDecimal || isTimestamp(type));
  }

  static ColumnStorageType of(DataType type, boolean narrow) {
    return ScaleRange.isMeasuredFor(type)
        ? new ColumnStorageType(type, true, NO_SCALE)
        : new ColumnStorageType(type, narrow, type.scale());
  }

  /** The form for a file whose next page is this one. Only one without a scale changes. */
  public ColumnStorageType withPage(Vector page) {
    if (scale != NO_SCALE || page.nullCount() == page.size()) {
      return this;
    }
    int largest = ((NumericVector) page).scaleRange().most();
    return new ColumnStorageType(sqlType, true, Math.min(largest, NARROW_DIGITS));
  }

  /** Whether these values, which are not NULL, can be written as Parquet's own. */
  public boolean isStandard(Vector present) {
    if (!(present instanceof NumericVector numbers) || numbers.size() == 0) {
      return true;
    }
    return numbers.hasOneScale()
        && numbers.scale() == scale
        && (!ScaleRange.isMeasuredFor(sqlType) || fitsNarrowForm(numbers));
  }

  public ParquetPhysicalType physicalType() {
    return ParquetPhysicalType.of(declaredType());
  }

  /**
   * The type in Parquet's schema, apart from the unit of a TIMESTAMP and the length of an INTERVAL.
   */
  DataType declaredType() {
    if (isParquetInterval()) {
      return DataType.UUID;
    }
    return narrow && !inMilliseconds()
        ? DataType.decimal(NARROW_DIGITS, Math.max(scale, 0))
        : sqlType;
  }

  boolean inMilliseconds() {
    return narrow && isTimestamp(sqlType);
  }

  private static boolean isTimestamp(DataType type) {
    return type.kind() == DataType.Kind.TIMESTAMP || type.kind() == DataType.Kind.TIMESTAMPTZ;
  }

  /** False if a vector's values need the full form of the type. */
  public boolean holds(Vector vector) {
    return !narrow || ScaleRange.isMeasuredFor(sqlType) || fitsNarrowForm(vector);
  }

  private boolean fitsNarrowForm(Vector vector) {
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

  /** Converts the values of a {@linkplain #isStandard standard} page for encoding. */
  public Vector toStored(Vector present) {
    if (!inMilliseconds()) {
      return asLongsIfPossible(present);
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

  /** Converts a standard page that has just been decoded to the SQL type, in place. */
  public Vector fromStored(Vector page) {
    if (inMilliseconds()) {
      long[] values = ((LongVector) page).values();
      for (int row = 0; row < page.size(); row++) {
        values[row] *= MICROS_PER_MILLI;
      }
    }
    return sqlType instanceof NumericType ? NumericVector.of(page, Math.max(scale, 0)) : page;
  }

  private static Vector asLongsIfPossible(Vector vector) {
    Vector whole = vector instanceof NumericVector numbers ? numbers.unscaled() : vector;
    return whole instanceof Int128Vector wide ? wide.narrow() : whole;
  }

  void write(ByteSink out) {
    out.putByte(narrow ? 1 : 0);
    if (ScaleRange.isMeasuredFor(sqlType)) {
      out.putSignedVarint(scale);
    }
  }

  static ColumnStorageType read(DataType type, ByteSource in) {
    boolean narrow = in.takeByte() == 1;
    return ScaleRange.isMeasuredFor(type)
        ? new ColumnStorageType(type, narrow, (int) in.takeSignedVarint())
        : of(type, narrow);
  }
}
