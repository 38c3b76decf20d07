package io.stowage.storage.format;

import io.stowage.model.external.ExternalColumn;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.DateType;
import org.apache.parquet.format.DecimalType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.IntType;
import org.apache.parquet.format.JsonType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.MicroSeconds;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.StringType;
import org.apache.parquet.format.TimeType;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.UUIDType;

/** Converts our fields and types to a Parquet schema. */
final class ParquetSchemaConverter {
  private ParquetSchemaConverter() {}

  static void annotate(SchemaElement element, ExternalColumn column) {
    column.fieldId().ifPresent(element::setField_id);
    if (column.iceberg().instant()) {
      element.setLogicalType(
          LogicalType.TIMESTAMP(new TimestampType(true, TimeUnit.MICROS(new MicroSeconds()))));
    }
  }

  static Type physicalType(DataType type) {
    return switch (ParquetPhysicalType.of(type)) {
      case BOOLEAN -> Type.BOOLEAN;
      case INT32 -> Type.INT32;
      case INT64 -> Type.INT64;
      case DOUBLE -> Type.DOUBLE;
      case FLOAT -> Type.FLOAT;
      case INT128, UUID -> Type.FIXED_LEN_BYTE_ARRAY;
      case TEXT -> Type.BYTE_ARRAY;
    };
  }

  static SchemaElement element(Field field, ColumnStorageType column) {
    DataType type = field.type().isJson() ? field.type() : column.declaredType();
    SchemaElement element =
        new SchemaElement(field.name())
            .setType(physicalType(type))
            .setRepetition_type(FieldRepetitionType.OPTIONAL);
    if (ParquetPhysicalType.of(type) == ParquetPhysicalType.INT128) {
      element.setType_length(ParquetPhysicalType.INT128_BYTES);
    }
    if (column.isParquetInterval()) {
      return element
          .setType_length(ParquetInterval.BYTES)
          .setConverted_type(ConvertedType.INTERVAL);
    }
    return switch (type.kind()) {
      case BOOLEAN, INTEGER, BIGINT, DOUBLE, REAL, BYTEA, BYTES, INTERVAL, ARRAY -> element;
      case JSON, JSONB ->
          element
              .setConverted_type(ConvertedType.JSON)
              .setLogicalType(LogicalType.JSON(new JsonType()));
      case TIME ->
          element.setLogicalType(
              LogicalType.TIME(new TimeType(false, TimeUnit.MICROS(new MicroSeconds()))));
      case UUID ->
          element
              .setType_length(DataType.UUID_BYTES)
              .setLogicalType(LogicalType.UUID(new UUIDType()));
      case SMALLINT ->
          element
              .setConverted_type(ConvertedType.INT_16)
              .setLogicalType(LogicalType.INTEGER(new IntType((byte) Short.SIZE, true)));
      case DECIMAL ->
          element
              .setConverted_type(ConvertedType.DECIMAL)
              .setPrecision(type.precision())
              .setScale(type.scale())
              .setLogicalType(LogicalType.DECIMAL(new DecimalType(type.scale(), type.precision())));
      case TEXT ->
          element
              .setConverted_type(ConvertedType.UTF8)
              .setLogicalType(LogicalType.STRING(new StringType()));
      case DATE ->
          element
              .setConverted_type(ConvertedType.DATE)
              .setLogicalType(LogicalType.DATE(new DateType()));
      case TIMESTAMP, TIMESTAMPTZ ->
          element
              .setConverted_type(ConvertedType.TIMESTAMP_MICROS)
              .setLogicalType(
                  LogicalType.TIMESTAMP(
                      new TimestampType(
                          type.kind() == DataType.Kind.TIMESTAMPTZ,
                          TimeUnit.MICROS(new MicroSeconds()))));
    };
  }
}
