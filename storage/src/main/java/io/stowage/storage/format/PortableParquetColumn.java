package io.stowage.storage.format;

import io.stowage.model.external.ExternalColumn;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ScaleRange;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.ListType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/**
 * A column of a file that leaves the cluster. A DECIMAL takes as few bytes as its precision allows,
 * which Iceberg's specification asks for.
 */
public record PortableParquetColumn(ExternalColumn described) {
  private static final int INT32_DIGITS = 9;

  /** The elements of an array of NUMERICs that are no DECIMAL of Parquet. */
  private static final DataType ANY_NUMERIC = DataType.decimal(DataType.MAX_PRECISION, 18);

  public boolean isList() {
    return described.type() instanceof ArrayType;
  }

  /** That of the column's values, or of its arrays' elements. */
  public DataType type() {
    if (described.type() instanceof ArrayType(DataType element)) {
      return ScaleRange.isMeasuredFor(element) ? ANY_NUMERIC : element;
    }
    return described.type();
  }

  public Field leaf() {
    return new Field(described.name(), type());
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

  /** The nodes of the schema from the column down to its values. */
  List<SchemaElement> schemaPath() {
    if (!isList()) {
      return List.of(schemaElement());
    }
    return List.of(
        new SchemaElement(described.name())
            .setRepetition_type(FieldRepetitionType.OPTIONAL)
            .setNum_children(1)
            .setConverted_type(ConvertedType.LIST)
            .setLogicalType(LogicalType.LIST(new ListType())),
        new SchemaElement("list")
            .setRepetition_type(FieldRepetitionType.REPEATED)
            .setNum_children(1),
        schemaElement().setName("element"));
  }

  private SchemaElement schemaElement() {
    SchemaElement element = ParquetSchemaConverter.element(leaf(), storage());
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
