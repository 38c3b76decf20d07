package io.stowage.iceberg;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot as a table that has every column there ever was, each named after its id.
 *
 * <p>The library binds filters and partition specs to one schema by name, although a name may have
 * meant different columns at different times.
 */
final class ManifestPlanningTable extends BaseTable {
  private static final long serialVersionUID = 1;

  private final @Nullable Snapshot snapshot;
  private final Schema schema;
  private final transient Map<Integer, PartitionSpec> specs;

  ManifestPlanningTable(TableScan scan) {
    super(((HasTableOperations) scan.table()).operations(), scan.table().name());
    this.snapshot = scan.snapshot();
    this.schema = allColumnsOf(scan);
    this.specs =
        Map.copyOf(Maps.transformValues(scan.table().specs(), it -> it.toUnbound().bind(schema)));
  }

  static String nameOf(int fieldId) {
    return "#" + fieldId;
  }

  /** Each has its type in the snapshot, or else its newest. A nested one may be a partition's. */
  private static Schema allColumnsOf(TableScan scan) {
    Map<Integer, Types.NestedField> columns = new TreeMap<>();
    Stream.concat(new TreeMap<>(scan.table().schemas()).values().stream(), Stream.of(scan.schema()))
        .flatMap(schema -> TypeUtil.indexById(schema.asStruct()).values().stream())
        .filter(field -> field.type().isPrimitiveType())
        .forEach(
            field ->
                columns.put(
                    field.fieldId(),
                    Types.NestedField.optional(
                        field.fieldId(), nameOf(field.fieldId()), field.type())));
    return new Schema(columns.values().stream().toList());
  }

  @Override
  public @Nullable Snapshot currentSnapshot() {
    return snapshot;
  }

  @Override
  public Schema schema() {
    return schema;
  }

  @Override
  public Map<Integer, PartitionSpec> specs() {
    return specs;
  }
}
