package io.stowage.storage.external;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.Statistics;
import dev.hardwood.schema.ColumnSchema;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.encoding.LittleEndianBytes;
import io.stowage.storage.format.MinMaxStatistics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of a column in a row group of another system's file. Those of floats and unsigned
 * integers are not used, nor the deprecated ones of bytes, since writers have disagreed on their
 * order.
 */
final class ParquetBounds {
  private ParquetBounds() {}

  /** Whether the values of a stored type are read as another unchanged. */
  static boolean holdFor(DataType stored, DataType read) {
    if (stored.kind() == DataType.Kind.DECIMAL) {
      return read.equals(stored);
    }
    return stored.keyType().equals(read.keyType()) && read.equals(read.heldAs());
  }

  static Optional<MinMaxStatistics> of(
      ColumnSchema column, @Nullable Statistics statistics, ParquetWriterTrust trust) {
    boolean isByteDecimal =
        column.logicalType() instanceof LogicalType.DecimalType && !holdsIntegers(column);
    if (!(isByteDecimal ? trust.byteDecimalBounds() : trust.plainBounds())
        || statistics == null
        || statistics.minValue() == null
        || statistics.maxValue() == null
        || (statistics.isMinMaxDeprecated() && !holdsIntegers(column))) {
      return Optional.empty();
    }
    long nulls = trust.nullCounts() && Objects.equals(statistics.nullCount(), 0L) ? 0 : 1;
    try {
      return valueOf(column, statistics.minValue())
          .flatMap(
              min ->
                  valueOf(column, statistics.maxValue())
                      .filter(max -> Value.compare(min, max) <= 0)
                      .map(max -> new MinMaxStatistics(nulls, 1, min, max)));
    } catch (StowageException | ArithmeticException _) {
      // A text was cut within a character, or a time is out of range.
      return Optional.empty();
    }
  }

  private static Optional<Value> valueOf(ColumnSchema column, byte[] bytes) {
    if (!holdsIntegers(column)) {
      return switch (column.logicalType()) {
        case LogicalType.StringType _ -> {
          Utf8Validator.check(bytes, 0, bytes.length);
          yield Optional.of(new Value.Text(new String(bytes, StandardCharsets.UTF_8)));
        }
        case LogicalType.DecimalType decimal when bytes.length > 0 ->
            exact(new BigInteger(bytes), decimal);
        case null, default -> Optional.empty();
      };
    }
    if (bytes.length != Integer.BYTES && bytes.length != Long.BYTES) {
      return Optional.empty();
    }
    long number =
        bytes.length == Long.BYTES
            ? LittleEndianBytes.getLong(bytes, 0)
            : LittleEndianBytes.getInt(bytes, 0);
    return switch (column.logicalType()) {
      case null -> whole(number);
      case LogicalType.DateType _ -> whole(number);
      case LogicalType.IntType integer when integer.isSigned() -> whole(number);
      case LogicalType.TimestampType time ->
          whole(ParquetColumnMapping.inMicroseconds(time.unit()).applyAsLong(number));
      case LogicalType.TimeType time ->
          whole(ParquetColumnMapping.inMicroseconds(time.unit()).applyAsLong(number));
      case LogicalType.DecimalType decimal -> exact(BigInteger.valueOf(number), decimal);
      default -> Optional.empty();
    };
  }

  private static boolean holdsIntegers(ColumnSchema column) {
    return column.type() == PhysicalType.INT32 || column.type() == PhysicalType.INT64;
  }

  private static Optional<Value> whole(long number) {
    return Optional.of(new Value.Whole(number));
  }

  private static Optional<Value> exact(BigInteger unscaled, LogicalType.DecimalType type) {
    return Optional.of(unscaled)
        .filter(it -> it.abs().compareTo(BigInteger.TEN.pow(type.precision())) < 0)
        .map(it -> new Value.Exact(new BigDecimal(it, type.scale())));
  }
}
