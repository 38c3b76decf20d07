package io.stowage.iceberg;

import io.stowage.model.error.SqlState;
import io.stowage.model.layout.SortField;
import io.stowage.model.table.Field;
import java.util.List;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;

/**
 * What the rows that are appended to an Iceberg table must look like: its columns, its partition
 * spec and its sort order, as they were when the job was planned.
 */
public final class IcebergAppendTarget {
  private final IcebergTableName name;
  private final Table table;
  private final IcebergColumns columns;

  IcebergAppendTarget(IcebergTableName name, Table table) {
    this.name = name;
    this.table = table;
    this.columns =
        new IcebergColumns(
            table,
            table.schema().columns().stream()
                .filter(column -> IcebergTypes.isExact(column.type()))
                .toList());
  }

  /**
   * Asks the catalog for a table. Its columns of types that we cannot write are left NULL, which a
   * statement must have asked for by listing the others.
   */
  public static IcebergAppendTarget open(IcebergTableName name, boolean listsColumns) {
    Table table = name.pinExisting();
    for (Types.NestedField column : table.schema().columns()) {
      boolean mayBeLeftOut =
          column.isOptional() && column.initialDefault() == null && column.writeDefault() == null;
      if (!IcebergTypes.isExact(column.type()) && !(listsColumns && mayBeLeftOut)) {
        throw name.error(
            SqlState.FEATURE_NOT_SUPPORTED,
            "has the column \"%s\" of type %s, which cannot be written%s"
                .formatted(
                    column.name(),
                    column.type(),
                    mayBeLeftOut ? "; list the other columns after the table's name" : ""));
      }
    }
    return new IcebergAppendTarget(name, table);
  }

  public List<Field> fields() {
    return columns.all().stream().map(IcebergAppendTarget::fieldOf).toList();
  }

  private static Field fieldOf(Types.NestedField column) {
    Field field =
        ColumnTypeComment.applyTo(
            new Field(column.name(), IcebergTypes.toSql(column.type()).orElseThrow()), column);
    return field.withRules(
        field
            .rules()
            .withRequired(column.isRequired())
            .withFallback(IcebergTypes.toSql(column.type(), column.writeDefault())));
  }

  /** The fields of the spec, apart from those that are always NULL. */
  public List<PartitionTransform> partitionTransforms() {
    List<PartitionTransform> transforms = liveFields().stream().map(this::transformOf).toList();
    if (transforms.stream().filter(PartitionTransform.Bucket.class::isInstance).count() > 1) {
      throw name.error(
          SqlState.FEATURE_NOT_SUPPORTED,
          "has buckets of several columns, and so cannot be written");
    }
    return transforms;
  }

  /** The order within each file. It is empty unless we can sort by all of the table's order. */
  public List<SortField> order() {
    List<SortField> steps = columns.orderWithinFiles(table.sortOrder(), table.spec());
    return steps.size() == IcebergColumns.varyingSteps(table.sortOrder(), table.spec()).size()
        ? steps
        : List.of();
  }

  IcebergTableName name() {
    return name;
  }

  Table table() {
    return table;
  }

  IcebergColumns columns() {
    return columns;
  }

  List<PartitionField> liveFields() {
    return table.spec().fields().stream().filter(field -> !field.transform().isVoid()).toList();
  }

  private PartitionTransform transformOf(PartitionField field) {
    return columns
        .positionOf(field.sourceId())
        .flatMap(
            at ->
                PartitionTransform.parse(field.transform().toString(), at, fields().get(at).type()))
        .orElseThrow(
            () ->
                name.error(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "is partitioned by %s of \"%s\", and so cannot be written"
                        .formatted(
                            field.transform(), table.schema().findColumnName(field.sourceId()))));
  }
}
