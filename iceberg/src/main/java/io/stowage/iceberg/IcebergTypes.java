package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.UUID;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/** Converts types and values between Iceberg and Stowage. */
final class IcebergTypes {
  private static final int NANOS_PER_MICRO = 1000;

  private IcebergTypes() {}

  /** The type as which a column is read, if there is one. */
  static Optional<DataType> toSql(Type type) {
    return Optional.ofNullable(
        switch (type.typeId()) {
          case BOOLEAN -> DataType.BOOLEAN;
          case INTEGER -> DataType.INTEGER;
          case LONG -> DataType.BIGINT;
          case FLOAT -> DataType.REAL;
          case DOUBLE -> DataType.DOUBLE;
          case DECIMAL -> {
            Types.DecimalType decimal = (Types.DecimalType) type;
            yield DataType.decimal(decimal.precision(), decimal.scale());
          }
          case DATE -> DataType.DATE;
          case TIMESTAMP, TIMESTAMP_NANO ->
              type.equals(Types.TimestampType.withZone())
                      || type.equals(Types.TimestampNanoType.withZone())
                  ? DataType.TIMESTAMPTZ
                  : DataType.TIMESTAMP;
          case STRING, UNKNOWN -> DataType.TEXT;
          case UUID -> DataType.UUID;
          case FIXED, BINARY -> DataType.BYTEA;
          case TIME -> DataType.TIME;
          case LIST -> canReadParts(type) ? new ArrayType(elementOf(type.asListType())) : null;
          case STRUCT, MAP -> canReadParts(type) ? DataType.JSONB : null;
          case GEOMETRY, GEOGRAPHY, VARIANT -> null;
        });
  }

  private static DataType elementOf(Types.ListType list) {
    return list.elementType().isNestedType()
        ? DataType.JSONB
        : toSql(list.elementType()).orElseThrow();
  }

  /** A nested field that a file lacks is read as null, so it must have no default. */
  private static boolean canReadParts(Type nested) {
    return nested.asNestedType().fields().stream()
        .allMatch(part -> part.initialDefault() == null && toSql(part.type()).isPresent());
  }

  static Type toIceberg(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case TIME -> Types.TimeType.get();
      case ARRAY ->
          throw new StowageException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "an array cannot be written to an Iceberg table; cast the column to TEXT, or take to_jsonb of it");
      case INTERVAL ->
          throw new StowageException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "Iceberg has no type for an INTERVAL; cast the column to TEXT, or take EXTRACT(EPOCH FROM ...) of it");
      case TEXT, JSON, JSONB -> Types.StringType.get();
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case REAL -> Types.FloatType.get();
      case UUID -> Types.UUIDType.get();
      case BYTEA, BYTES -> Types.BinaryType.get();
    };
  }

  /**
   * Whether a column's values are read unchanged, and are written the same way. The others are
   * widened or rounded, or are UUIDs, which Iceberg's library does not order as their bytes.
   */
  static boolean isExact(Type type) {
    return switch (type.typeId()) {
      case BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIME, TIMESTAMP, STRING, BINARY ->
          true;
      default -> false;
    };
  }

  /** Converts a value from the form that Iceberg's metadata holds it in. */
  static Value toSql(Type type, @Nullable Object value) {
    return switch (value) {
      case null -> Value.NULL;
      case Boolean truth -> Value.of(truth);
      case BigDecimal exact -> new Value.Exact(exact);
      case Float real -> new Value.Real(real);
      case Double real -> new Value.Real(real);
      case Long nanos when type.typeId() == Type.TypeID.TIMESTAMP_NANO ->
          new Value.Whole(Math.floorDiv(nanos, NANOS_PER_MICRO));
      case Number whole -> new Value.Whole(whole.longValue());
      case ByteBuffer bytes -> Value.Binary.of(ByteBuffers.toByteArray(bytes));
      case UUID uuid -> Value.Binary.of(UUIDUtil.convert(uuid));
      default -> new Value.Text(value.toString());
    };
  }

  /** Converts a value of an {@linkplain #isExact exact} type to the form of Iceberg's metadata. */
  static @Nullable Object toIceberg(Type type, Value value) {
    return switch (value) {
      case Value.Null _ -> null;
      case Value.Whole(long whole) when type.typeId() == Type.TypeID.BOOLEAN -> whole != 0;
      case Value.Whole(long whole) when type.typeId().javaClass() == Integer.class ->
          Math.toIntExact(whole);
      case Value.Whole(long whole) -> whole;
      case Value.Real(double real) when type.typeId() == Type.TypeID.FLOAT -> (float) real;
      case Value.Real(double real) -> real;
      case Value.Exact(BigDecimal exact) -> exact;
      case Value.Text(String text) -> text;
      case Value.Binary binary -> ByteBuffer.wrap(binary.bytes());
    };
  }
}
