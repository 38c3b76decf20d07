package io.stowage.storage.external;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.format.ParquetInterval;
import java.math.BigInteger;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/**
 * Maps a column of an external Parquet file to one of our types, and to a function that converts
 * its values.
 */
record ParquetColumnMapping(DataType type, Function<ParquetValues, Vector> conversion) {
  private static final int UNSIGNED_LONG_DIGITS = 20;

  static ParquetColumnMapping of(ColumnSchema column) {
    return switch (column.logicalType()) {
      case null -> unannotated(column);
      case LogicalType.NullType _ ->
          new ParquetColumnMapping(
              DataType.TEXT, stored -> Vector.allNull(DataType.TEXT, stored.count()));
      case LogicalType.StringType _, LogicalType.EnumType _ ->
          new ParquetColumnMapping(DataType.TEXT, ParquetValueConverter::texts);
      case LogicalType.JsonType _ ->
          new ParquetColumnMapping(DataType.JSON, ParquetValueConverter::texts);
      case LogicalType.IntervalType _ -> boxed(DataType.INTERVAL, ParquetInterval::read);
      case LogicalType.TimeType time -> moments(DataType.TIME, inMicroseconds(time.unit()));
      case LogicalType.UuidType _ ->
          new ParquetColumnMapping(DataType.UUID, ParquetValueConverter::uuids);
      case LogicalType.DateType _ -> moments(DataType.DATE, days -> days);
      case LogicalType.IntType integer -> integer(integer);
      case LogicalType.DecimalType decimal when decimal.precision() <= DataType.MAX_PRECISION ->
          decimal(column, DataType.decimal(decimal.precision(), decimal.scale()));
      case LogicalType.TimestampType timestamp when column.type() == PhysicalType.INT64 ->
          timestamp(
              timestamp.isAdjustedToUTC() ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP,
              timestamp.unit());
      default -> throw unsupportedType(column.name(), String.valueOf(column.logicalType()));
    };
  }

  static StowageException unsupportedType(String column, String kind) {
    return new StowageException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "column \"%s\" is %s, for which there is no type here; convert it or leave it out"
            .formatted(column, kind));
  }

  private static ParquetColumnMapping unannotated(ColumnSchema column) {
    return switch (column.type()) {
      case BOOLEAN -> new ParquetColumnMapping(DataType.BOOLEAN, ParquetValueConverter::booleans);
      case INT32 -> new ParquetColumnMapping(DataType.INTEGER, ParquetValueConverter::integers);
      case INT64 -> new ParquetColumnMapping(DataType.BIGINT, ParquetValueConverter::integers);
      case INT96 -> boxed(DataType.TIMESTAMP, ParquetValueConverter::legacyTimestamp);
      case FLOAT -> new ParquetColumnMapping(DataType.REAL, ParquetValueConverter::reals);
      case DOUBLE -> new ParquetColumnMapping(DataType.DOUBLE, ParquetValueConverter::reals);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          new ParquetColumnMapping(DataType.BYTEA, ParquetValueConverter::byteStrings);
    };
  }

  /** An unsigned type becomes the next wider one. */
  private static ParquetColumnMapping integer(LogicalType.IntType integer) {
    int bits = integer.bitWidth() + (integer.isSigned() ? 0 : 1);
    if (bits > Long.SIZE) {
      return new ParquetColumnMapping(
          DataType.decimal(UNSIGNED_LONG_DIGITS, 0), ParquetValueConverter::unsignedLongs);
    }
    long least = -1L << (bits - 1);
    DataType type =
        bits <= Short.SIZE
            ? DataType.SMALLINT
            : bits <= Integer.SIZE ? DataType.INTEGER : DataType.BIGINT;
    return integer.isSigned()
        ? bounded(type, least, ~least)
        : new ParquetColumnMapping(
            type, stored -> ParquetValueConverter.map(stored, value -> value & ~least));
  }

  private static ParquetColumnMapping decimal(ColumnSchema column, DataType type) {
    if (column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64) {
      long greatest = BigInteger.TEN.pow(type.precision()).longValueExact() - 1;
      Function<ParquetValues, Vector> unscaled = bounded(type, -greatest, greatest).conversion();
      return new ParquetColumnMapping(
          type, stored -> NumericVector.of(unscaled.apply(stored), type.scale()));
    }
    return new ParquetColumnMapping(type, stored -> ParquetValueConverter.decimals(stored, type));
  }

  private static ParquetColumnMapping timestamp(DataType type, LogicalType.TimeUnit unit) {
    return moments(type, inMicroseconds(unit));
  }

  /** Nanoseconds are cut off. */
  static LongUnaryOperator inMicroseconds(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> millis -> Math.multiplyExact(millis, 1000);
      case MICROS -> micros -> micros;
      case NANOS -> nanos -> Math.floorDiv(nanos, 1000);
    };
  }

  private static ParquetColumnMapping moments(DataType type, LongUnaryOperator inOurUnit) {
    return new ParquetColumnMapping(
        type,
        stored ->
            ParquetValueConverter.map(
                stored,
                value -> ParquetValueConverter.checkedMoment(type, inOurUnit.applyAsLong(value))));
  }

  /**
   * Checks each value, because Parquet does not force a writer to stay within the range that it
   * declares.
   */
  private static ParquetColumnMapping bounded(DataType type, long least, long greatest) {
    return new ParquetColumnMapping(
        type,
        stored ->
            ParquetValueConverter.map(
                stored,
                value -> {
                  if (value < least || value > greatest) {
                    throw ParquetValueConverter.outOfRange(type);
                  }
                  return value;
                }));
  }

  private static ParquetColumnMapping boxed(DataType type, Function<byte[], Value> meaning) {
    return new ParquetColumnMapping(
        type, stored -> ParquetValueConverter.binaries(stored, type, meaning));
  }
}
