package io.stowage.coordinator.external;

import io.stowage.iceberg.IcebergAppendTarget;
import io.stowage.iceberg.PartitionTransform;
import io.stowage.model.expr.Column;
import io.stowage.model.layout.IcebergBucketHash;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.SortField;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.Project;
import io.stowage.model.table.Field;
import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A query that writes the partitions of an Iceberg table. The rows are routed by the bucket, and
 * sorted by the other partition values, which are added as columns that no file gets. For the spec
 * {@code (days(at), bucket(16, id))} and the order {@code (id)}:
 *
 * <pre>
 *   Write (id, at, day) bucket(id)/16 sorted(day, id)       partitionColumns: day, id
 *     Project id, at, day = date_trunc('day', at)
 * </pre>
 *
 * @param partitionColumns as in {@link ExternalOutput}
 */
public record IcebergWriteLayout(LogicalQuery query, List<Integer> partitionColumns) {
  /** A new table has the layout that its statement declares. */
  public static IcebergWriteLayout ofCreate(LogicalQuery query) {
    LogicalWrite write = (LogicalWrite) query.root().operator();
    return new IcebergWriteLayout(
        query,
        write.partitioning().orElse(null) instanceof TablePartitioning.Partitioned buckets
            ? buckets.keys()
            : List.of());
  }

  public static IcebergWriteLayout ofAppend(LogicalQuery query, IcebergAppendTarget target) {
    LogicalWrite write = (LogicalWrite) query.root().operator();
    List<Field> fields = new ArrayList<>(write.fields());
    List<Column> columns = new ArrayList<>(write.columns());
    List<Project.Assignment> assignments =
        new ArrayList<>(columns.stream().distinct().map(Project.Assignment::keep).toList());
    List<SortField> order = new ArrayList<>();
    List<Integer> partitionColumns = new ArrayList<>();
    Optional<TablePartitioning> partitioning = Optional.empty();
    int nextId =
        query.nodes().flatMap(node -> node.columns().stream()).mapToInt(Column::id).max().orElse(0)
            + 1;
    for (PartitionTransform transform : target.partitionTransforms()) {
      Column source = columns.get(transform.field());
      switch (transform) {
        case PartitionTransform.Bucket(int field, int buckets) -> {
          Scheme scheme = IcebergBucketHash.scheme(source.type(), buckets);
          partitioning =
              Optional.of(new TablePartitioning.Partitioned(scheme, List.of(field), scheme));
          partitionColumns.add(field);
        }
        case PartitionTransform.Rounding rounding -> {
          Column value = new Column(nextId++, source.name() + "_partition", source.type());
          assignments.add(new Project.Assignment(value, rounding.floorOf(source)));
          partitionColumns.add(fields.size());
          order.add(new SortField(fields.size(), SortDirection.ASC));
          fields.add(new Field(value.name(), value.type()));
          columns.add(value);
        }
      }
    }
    order.addAll(target.order());
    LogicalPlan input =
        fields.size() == write.fields().size()
            ? query.root().input()
            : LogicalPlan.of(new Project(assignments), query.root().input());
    return new IcebergWriteLayout(
        new LogicalQuery(
            query.shared(),
            LogicalPlan.of(
                new LogicalWrite(write.table(), fields, columns, partitioning, order, List.of()),
                input)),
        partitionColumns);
  }
}
