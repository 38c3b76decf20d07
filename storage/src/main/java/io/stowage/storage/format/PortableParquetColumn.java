package io.stowage.storage.format;

import io.stowage.model.external.ExternalColumn;
import io.stowage.model.type.DataType;
import java.math.BigInteger;
import java.util.Arrays;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/**
 * A column of a file that leaves the cluster. A DECIMAL takes as few bytes as its precision allows,
 * which Iceberg's specification asks for.
 */
public record PortableParquetColumn(ExternalColumn described) {
  private static final int INT32_DIGITS = 9;

  public DataType type() {
    return described.type();
  }

  private ColumnStorageType storage() {
    return ColumnStorageType.exported(type());
  }

  private boolean isDecimal() {
    return type().kind() == DataType.Kind.DECIMAL;
  }

  /** Of an INT128, only the last {@link #decimalBytes} are written. */
  public ParquetPhysicalType physicalType() {
    return isDecimal() && type().precision() <= INT32_DIGITS
        ? ParquetPhysicalType.INT32
        : storage().physicalType();
  }

  public int decimalBytes() {
    return BigInteger.TEN.pow(type().precision()).bitLength() / Byte.SIZE + 1;
  }

  SchemaElement schemaElement() {
    SchemaElement element = ParquetSchemaConverter.element(described.field(), storage());
    ParquetSchemaConverter.annotate(element, described);
    if (physicalType() == ParquetPhysicalType.INT32) {
      element.setType(Type.INT32);
    } else if (physicalType() == ParquetPhysicalType.INT128) {
      element.setType_length(decimalBytes());
    }
    return element;
  }

  Statistics statisticsOf(MinMaxStatistics bounds) {
    Statistics statistics = ParquetMetadataWriter.statisticsOf(storage(), bounds);
    return isDecimal() && statistics.isSetMin_value()
        ? statistics
            .setMin_value(shortened(statistics.getMin_value()))
            .setMax_value(shortened(statistics.getMax_value()))
        : statistics;
  }

  /** Integers start with their lowest byte, and longer decimals with their highest. */
  private byte[] shortened(byte[] bound) {
    if (physicalType() == ParquetPhysicalType.INT128) {
      return Arrays.copyOfRange(bound, bound.length - decimalBytes(), bound.length);
    }
    return physicalType() == ParquetPhysicalType.INT32
        ? Arrays.copyOf(bound, Integer.BYTES)
        : bound;
  }
}
