package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.external.WrittenObject;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.Interval;
import io.stowage.model.type.Value;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Describes the files that workers have written as entries of an Iceberg manifest. */
final class WrittenFileConverter {
  private final IcebergAppendTarget target;
  private final PartitionSpec spec;
  private final SortOrder order;
  private final MetricsConfig metricsConfig;

  WrittenFileConverter(IcebergAppendTarget target) {
    this.target = target;
    this.spec = target.table().spec();
    this.order = target.order().isEmpty() ? SortOrder.unsorted() : target.table().sortOrder();
    this.metricsConfig = MetricsConfig.forTable(target.table());
  }

  DataFile convert(WrittenObject file) {
    PartitionData partition = new PartitionData(spec.partitionType());
    List<PartitionField> fields = target.liveFields();
    for (int i = 0; i < fields.size(); i++) {
      PartitionField field = fields.get(i);
      Type source = spec.schema().findType(field.sourceId());
      Value value = file.partitionSamples().get(i);
      // A truncated number that is out of range has already failed the query.
      if (source.typeId() == Type.TypeID.TIMESTAMP
          && IcebergColumns.overflows(field, source, value)) {
        throw target
            .name()
            .error(
                SqlState.DATETIME_FIELD_OVERFLOW,
                "is partitioned by hours, which end in the year 246953");
      }
      Object sample = IcebergTypes.toIceberg(source, value);
      partition.set(
          spec.fields().indexOf(field),
          sample == null ? null : apply(field.transform(), source, sample));
    }
    return DataFiles.builder(spec)
        .withPath(file.url())
        .withFormat(FileFormat.PARQUET)
        .withFileSizeInBytes(file.size())
        .withPartition(partition)
        .withMetrics(metricsOf(file))
        .withSortOrder(order)
        .build();
  }

  @SuppressWarnings(
      "unchecked") // The value has the class of the type that the transform is bound to.
  private static Object apply(Transform<?, ?> transform, Type type, Object value) {
    return ((Transform<Object, ?>) transform).bind(type).apply(value);
  }

  /** DOUBLEs get no bounds, because ours include NaN and Iceberg's must not. */
  private Metrics metricsOf(WrittenObject file) {
    Map<Integer, Long> values = new HashMap<>();
    Map<Integer, Long> nulls = new HashMap<>();
    Map<Integer, ByteBuffer> lower = new HashMap<>();
    Map<Integer, ByteBuffer> upper = new HashMap<>();
    for (int i = 0; i < file.fields().size(); i++) {
      Types.NestedField column = target.columns().all().get(i);
      FieldStatistics field = file.fields().get(i);
      if (column.type().typeId() == Type.TypeID.TIME
          && field.max().equals(new Value.Whole(Interval.MICROS_PER_DAY))) {
        throw target
            .name()
            .error(
                SqlState.DATETIME_FIELD_OVERFLOW,
                "cannot hold the TIME 24:00:00; cast the column to TEXT");
      }
      MetricsModes.MetricsMode mode = metricsConfig.columnMode(column.fieldId());
      if (mode instanceof MetricsModes.None) {
        continue;
      }
      values.put(column.fieldId(), file.rows());
      nulls.put(column.fieldId(), field.nulls());
      if (!(mode instanceof MetricsModes.Counts
          || field.min() instanceof Value.Null
          || field.min() instanceof Value.Real)) {
        lower.put(column.fieldId(), encode(column.type(), field.min()));
        upper.put(column.fieldId(), encode(column.type(), field.max()));
      }
    }
    return new Metrics(file.rows(), null, values, nulls, null, lower, upper);
  }

  private static ByteBuffer encode(Type type, Value bound) {
    return Conversions.toByteBuffer(type, IcebergTypes.toIceberg(type, bound));
  }
}
