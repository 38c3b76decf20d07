package io.stowage.storage.foreign;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigInteger;
import java.util.function.Function;

/**
 * Maps a column of an external Parquet file to one of our types, and to a function that converts
 * its values.
 */
record ForeignColumn(DataType type, Function<ColumnReader, Vector> conversion) {
  private static final int UNSIGNED_LONG_DIGITS = 20;

  static ForeignColumn of(ColumnSchema column) {
    return switch (column.logicalType()) {
      case null -> unannotated(column);
      case LogicalType.NullType _ ->
          new ForeignColumn(
              DataType.TEXT, reader -> Vector.allNull(DataType.TEXT, reader.getRecordCount()));
      case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
          new ForeignColumn(DataType.TEXT, ForeignValues::texts);
      case LogicalType.UuidType _ -> boxed(DataType.TEXT, ForeignValues::uuid);
      case LogicalType.DateType _ -> new ForeignColumn(DataType.DATE, ForeignValues::integers);
      case LogicalType.IntType integer -> integer(integer);
      case LogicalType.DecimalType decimal when decimal.precision() <= DataType.MAX_PRECISION ->
          decimal(column, DataType.decimal(decimal.precision(), decimal.scale()));
      case LogicalType.TimestampType timestamp when column.type() == PhysicalType.INT64 ->
          timestamp(timestamp.unit());
      default -> throw refusal(column.name(), String.valueOf(column.logicalType()));
    };
  }

  static StowageException refusal(String column, String kind) {
    return new StowageException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "column \"%s\" is %s, for which there is no type here; convert it or leave it out"
            .formatted(column, kind));
  }

  private static ForeignColumn unannotated(ColumnSchema column) {
    return switch (column.type()) {
      case BOOLEAN -> new ForeignColumn(DataType.BOOLEAN, ForeignValues::booleans);
      case INT32 -> new ForeignColumn(DataType.INTEGER, ForeignValues::integers);
      case INT64 -> new ForeignColumn(DataType.BIGINT, ForeignValues::integers);
      case INT96 -> boxed(DataType.TIMESTAMP, ForeignValues::legacyTimestamp);
      case FLOAT, DOUBLE -> new ForeignColumn(DataType.DOUBLE, ForeignValues::reals);
      case BYTE_ARRAY -> new ForeignColumn(DataType.TEXT, ForeignValues::texts);
      case FIXED_LEN_BYTE_ARRAY -> throw refusal(column.name(), "binary");
    };
  }

  /** An unsigned type becomes the next wider one. */
  private static ForeignColumn integer(LogicalType.IntType integer) {
    int bits = integer.bitWidth() + (integer.isSigned() ? 0 : 1);
    if (bits > Long.SIZE) {
      return new ForeignColumn(
          DataType.decimal(UNSIGNED_LONG_DIGITS, 0), ForeignValues::unsignedLongs);
    }
    long least = -1L << (bits - 1);
    DataType type =
        bits <= Short.SIZE
            ? DataType.SMALLINT
            : bits <= Integer.SIZE ? DataType.INTEGER : DataType.BIGINT;
    return integer.isSigned()
        ? bounded(type, least, ~least)
        : new ForeignColumn(type, reader -> ForeignValues.map(reader, value -> value & ~least));
  }

  private static ForeignColumn decimal(ColumnSchema column, DataType type) {
    if (column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64) {
      long greatest = BigInteger.TEN.pow(type.precision()).longValueExact() - 1;
      return bounded(type, -greatest, greatest);
    }
    return new ForeignColumn(type, reader -> ForeignValues.decimals(reader, type));
  }

  /** An instant becomes its time in UTC, and nanoseconds are cut off. */
  private static ForeignColumn timestamp(LogicalType.TimeUnit unit) {
    return new ForeignColumn(
        DataType.TIMESTAMP,
        switch (unit) {
          case MILLIS ->
              reader -> ForeignValues.map(reader, millis -> Math.multiplyExact(millis, 1000));
          case MICROS -> ForeignValues::integers;
          case NANOS -> reader -> ForeignValues.map(reader, nanos -> Math.floorDiv(nanos, 1000));
        });
  }

  /**
   * Checks each value, because Parquet does not force a writer to stay within the range that it
   * declares.
   */
  private static ForeignColumn bounded(DataType type, long least, long greatest) {
    return new ForeignColumn(
        type,
        reader ->
            ForeignValues.map(
                reader,
                value -> {
                  if (value < least || value > greatest) {
                    throw ForeignValues.outOfRange(type);
                  }
                  return value;
                }));
  }

  private static ForeignColumn boxed(DataType type, Function<byte[], Value> meaning) {
    return new ForeignColumn(type, reader -> ForeignValues.binaries(reader, type, meaning));
  }
}
