package io.stowage.storage.format;

import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.ScaleRange;
import io.stowage.storage.encoding.ByteSource;

/**
 * How a Parquet file stores a column. Some SQL types have a narrow form, which is still standard
 * Parquet:
 *
 * <ul>
 *   <li>TIMESTAMPs of whole milliseconds are stored in that unit, which saves ten bits a value.
 *   <li>A DECIMAL of more than 18 digits is stored as one of 18 digits if its values fit. Parquet
 *       can bit-pack those, and has no such encoding for sixteen-byte values.
 *   <li>A NUMERIC that is not one of Parquet's DECIMALs is always stored as one of 18 digits, with
 *       the scale of the file's first page.
 * </ul>
 *
 * <p>A page of NUMERICs that its column's form does not hold has an encoding of our own. Only
 * encoded values and Parquet's own footer are in the narrow form. The file's index, and all that a
 * scan returns, are in the SQL type.
 *
 * @param scale that of the NUMERICs in standard pages, or {@link #NO_SCALE} before there is one
 */
public record ColumnStorageType(DataType sqlType, boolean narrow, int scale) {
  static final int NO_SCALE = -1;

  private static final long MICROS_PER_MILLI = 1000;
  private static final int NARROW_DIGITS = 18;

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

  static ColumnStorageType of(DataType type, boolean narrow) {
    return ScaleRange.isMeasuredFor(type)
        ? new ColumnStorageType(type, true, NO_SCALE)
        : new ColumnStorageType(type, narrow, type.scale());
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

  private boolean inMilliseconds() {
    return narrow && isTimestamp(sqlType);
  }

  private static boolean isTimestamp(DataType type) {
    return type.kind() == DataType.Kind.TIMESTAMP || type.kind() == DataType.Kind.TIMESTAMPTZ;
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

  static ColumnStorageType read(DataType type, ByteSource in) {
    boolean narrow = in.takeByte() == 1;
    return ScaleRange.isMeasuredFor(type)
        ? new ColumnStorageType(type, narrow, (int) in.takeSignedVarint())
        : of(type, narrow);
  }
}
