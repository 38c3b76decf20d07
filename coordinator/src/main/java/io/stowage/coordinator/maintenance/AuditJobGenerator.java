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
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves the audit's rows from the catalog to its stored table, and drops the days of that which
 * have expired. The catalog publishes an append only if it has just the next rows, so one that runs
 * twice does no harm.
 */
public record AuditJobGenerator(Catalog catalog) implements MaintenanceJobGenerator {
  @Override
  public List<MaintenanceJob> plan() {
    AuditStatus status = catalog.call(new CatalogQuery.ReadAuditStatus());
    Stream<String> statements = Stream.empty();
    if (status.dueThrough() > status.archivedThrough()) {
      statements =
          Stream.of(
              "INSERT INTO system.audit SELECT * FROM system.audit WHERE id BETWEEN %d AND %d"
                  .formatted(status.archivedThrough() + 1, status.dueThrough()));
    } else if (status.archivedThrough() == 0) {
      return List.of();
    }
    return Stream.concat(preparations(status), statements)
        .map(sql -> new MaintenanceJob(Privilege.AUDIT, sql))
        .toList();
  }

  private Stream<String> preparations(AuditStatus status) {
    if (status.archivedThrough() == 0) {
      return Stream.of(creation());
    }
    long firstKept = Math.floorDiv(status.expiredBefore(), Duration.ofDays(1).toMillis());
    return catalog.call(new CatalogQuery.ListSubpartitions(Privilege.AUDIT)).stream()
        .flatMap(List::stream)
        .filter(value -> value instanceof Value.Whole(long day) && day < firstKept)
        .map(
            day ->
                "ALTER TABLE system.audit DROP SUBPARTITION ('%s')"
                    .formatted(ValueTextFormat.format(DataType.DATE, day)));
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
