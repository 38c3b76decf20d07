package io.stowage.coordinator.maintenance;

import io.stowage.catalog.auditrecord.AuditStatus;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.model.access.Privilege;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Moves the audit's rows from the catalog to its stored table, and drops the days of that which
 * have expired. The catalog publishes an append only if it has just the next rows, so one that runs
 * twice does no harm. For one thread.
 */
public final class AuditJobGenerator implements MaintenanceJobGenerator {
  private final Catalog catalog;

  /** When the stored table was last found to have no expired day. */
  private Checked checked = new Checked(0, 0, List.of());

  private record Checked(long firstKeptDay, long archivedThrough, List<Long> heldDays) {}

  public AuditJobGenerator(Catalog catalog) {
    this.catalog = catalog;
  }

  @Override
  public List<MaintenanceJob> plan() {
    AuditStatus status = catalog.call(new CatalogQuery.ReadAuditStatus());
    List<String> statements = new ArrayList<>();
    if (status.dueThrough() > status.archivedThrough()) {
      if (status.archivedThrough() == 0) {
        statements.add(creation());
      }
      statements.add(
          "INSERT INTO system.audit SELECT * FROM system.audit WHERE id BETWEEN %d AND %d"
              .formatted(status.archivedThrough() + 1, status.dueThrough()));
    }
    statements.addAll(expiries(status));
    return statements.stream().map(sql -> new MaintenanceJob(Privilege.AUDIT, sql)).toList();
  }

  private List<String> expiries(AuditStatus status) {

    var present = new Checked(status.firstKeptDay(), status.archivedThrough(), status.heldDays());
    if (status.archivedThrough() == 0 || present.equals(checked)) {
      return List.of();
    }
    List<String> drops =
        catalog.call(new CatalogQuery.ListSubpartitions(Privilege.AUDIT)).stream()
            .flatMap(List::stream)
            .filter(value -> value instanceof Value.Whole(long day) && status.hasExpired(day))
            .map(
                day ->
                    "ALTER TABLE system.audit DROP SUBPARTITION ('%s')"
                        .formatted(ValueTextFormat.format(DataType.DATE, day)))
            .toList();
    if (drops.isEmpty()) {
      checked = present;
    }
    return drops;
  }

  private static String creation() {
    return SystemTableScanInliner.find(Privilege.AUDIT).orElseThrow().fields().stream()
        .map(field -> SqlIdentifiers.quote(field.name()) + " " + field.type())
        .collect(
            Collectors.joining(
                ", ",
                "CREATE TABLE IF NOT EXISTS system.audit (",
                ") PARTITIONED BY HASH (id) SUBPARTITIONED BY (recorded_at::date) SORTED BY (id)"));
  }
}
