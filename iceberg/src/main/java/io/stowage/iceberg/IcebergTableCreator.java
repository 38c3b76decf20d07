package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.ScaleRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.NullOrder;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NoSuchNamespaceException;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/** Stages a new Iceberg table, which nobody sees until its transaction is committed. */
record IcebergTableCreator(
    IcebergTableName name, Schema schema, PartitionSpec spec, SortOrder order) {
  /** A plain NUMERIC gets at least this scale, which holds later quotients from 0.0001 up. */
  private static final int FEWEST_STORED_PLACES = 20;

  /**
   * A table with the fields, buckets and order of a write.
   *
   * @param scales by position, what the rows have in the NUMERIC fields that are no DECIMALs
   */
  static IcebergTableCreator of(
      IcebergTableName name, LogicalWrite write, Map<Integer, ScaleRange> scales) {
    Schema schema = schemaOf(name, write, scales);
    return new IcebergTableCreator(name, schema, specOf(write, schema), orderOf(write, schema));
  }

  /** Without a folder, the catalog chooses one. */
  Transaction stage(CatalogConnection connection, Optional<String> folder) {

    Catalog.TableBuilder table =
        connection
            .catalog()
            .buildTable(name.identifier(), schema)
            .withPartitionSpec(spec)
            .withSortOrder(order);
    folder.ifPresent(table::withLocation);
    try {
      try {
        return table.createTransaction();
      } catch (NoSuchNamespaceException _) {
        connection.createNamespace(name.identifier().namespace());
        return table.createTransaction();
      }
    } catch (AlreadyExistsException _) {
      throw name.alreadyExists();
    }
  }

  private static Schema schemaOf(
      IcebergTableName name, LogicalWrite write, Map<Integer, ScaleRange> scales) {
    List<Types.NestedField> columns = new ArrayList<>();
    for (Field written : write.fields()) {
      if (ScaleRange.isMeasuredFor(written.type()) && !written.type().equals(NumericType.PLAIN)) {
        throw name.error(
            SqlState.FEATURE_NOT_SUPPORTED,
            "would have the column \"%s\" of type %s, which Iceberg lacks; cast it to NUMERIC, or to at most 38 digits with a scale from 0 to that number"
                .formatted(written.name(), written.type()));
      }
      Field field = asDecimal(written, scales.getOrDefault(columns.size(), ScaleRange.EMPTY));
      Type type = IcebergTypes.toIceberg(field.type());
      if (!IcebergTypes.isExact(type)) {
        throw name.error(
            SqlState.FEATURE_NOT_SUPPORTED,
            "would have the column \"%s\" of type %s, which cannot be written; cast it to TEXT"
                .formatted(field.name(), type));
      }
      columns.add(
          Types.NestedField.optional(
              columns.size() + 1, field.name(), type, ColumnTypeComment.of(field).orElse(null)));
    }
    return new Schema(columns);
  }

  /** The column's comment will say how many places it shows, and keep writes from rounding. */
  private static Field asDecimal(Field field, ScaleRange scales) {
    if (!ScaleRange.isMeasuredFor(field.type())) {
      return field;
    }
    DataType type =
        scales.union(new ScaleRange(FEWEST_STORED_PLACES, FEWEST_STORED_PLACES)).decimal();
    int shown = scales.equals(ScaleRange.EMPTY) ? 0 : Math.min(scales.fewest(), type.scale());
    return new Field(field.name(), type, FieldConstraints.ofExactValues(shown));
  }

  private static PartitionSpec specOf(LogicalWrite write, Schema schema) {
    if (!(write.partitioning().orElse(null) instanceof TablePartitioning.Partitioned buckets)) {
      return PartitionSpec.unpartitioned();
    }
    String key = nameOf(write, buckets.keys().getFirst());
    String unusedName = key + "_bucket";
    while (schema.findField(unusedName) != null) {
      unusedName += "_";
    }
    return PartitionSpec.builderFor(schema).bucket(key, buckets.partitions(), unusedName).build();
  }

  private static SortOrder orderOf(LogicalWrite write, Schema schema) {
    SortOrder.Builder order = SortOrder.builderFor(schema);
    for (SortField step : write.sortedBy()) {
      order.sortBy(
          nameOf(write, step.field()),
          step.direction().descending()
              ? org.apache.iceberg.SortDirection.DESC
              : org.apache.iceberg.SortDirection.ASC,
          step.direction().nullsFirst() ? NullOrder.NULLS_FIRST : NullOrder.NULLS_LAST);
    }
    return order.build();
  }

  private static String nameOf(LogicalWrite write, int field) {
    return write.fields().get(field).name();
  }
}
