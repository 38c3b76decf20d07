package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.nullableBigint;
import static io.stowage.coordinator.systemtables.SystemTable.nullableText;
import static io.stowage.coordinator.systemtables.SystemTable.text;

import io.stowage.catalog.auditrecord.AuditRecord;
import io.stowage.catalog.auditrecord.AuditStatus;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.Privilege;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** {@code system.audit}, with only the rows that the catalog holds, and {@code audit_status}. */
final class AuditSystemTables {
  /** One access of a record. */
  record AuditRow(AuditRecord record, int position) {
    long id() {
      return record.firstId() + position;
    }

    AuditRecord.Access access() {
      return record.accesses().get(position);
    }
  }

  /** Its columns are those of the stored table too, so they are a stored format. */
  static final SystemTable<AuditRow> AUDIT =
      new SystemTable<>(
          Privilege.AUDIT,
          List.of(
              bigint("id", AuditRow::id),
              SystemTable.timestamp("recorded_at", row -> row.record().at()),
              text("user_name", row -> row.record().user().name()),
              nullableText("role_name", row -> row.record().user().role()),
              text("action", row -> row.access().action().name().toLowerCase(Locale.ROOT)),
              nullableText("object_name", row -> unlessEmpty(row.access().object())),
              nullableText("detail", row -> unlessEmpty(row.access().detail())),
              nullableBigint("object_id", row -> unlessZero(row.access().objectId())),
              nullableBigint("version", row -> unlessZero(row.access().version())),
              nullableBigint("job_id", row -> unlessZero(row.record().job())),
              nullableBigint("transaction_id", row -> unlessZero(row.record().transaction())),
              nullableText("query_tag", row -> unlessEmpty(row.record().queryTag())),
              nullableText("sql_text", row -> unlessEmpty(row.record().text()))),
          (_, _) -> {
            throw new IllegalStateException("an AuditScan gives its rows");
          });

  static final SystemTable<AuditStatus> STATUS =
      new SystemTable<>(
          "system.audit_status",
          List.of(
              bigint("retention_days", it -> Duration.ofMillis(it.retentionMillis()).toDays()),
              bigint("last_id", AuditStatus::lastId),
              bigint("archived_id", AuditStatus::archivedThrough),
              bigint("recent_bytes", AuditStatus::recentBytes)),
          (sources, _) -> Stream.of(sources.catalog().call(new CatalogQuery.ReadAuditStatus())));

  private AuditSystemTables() {}

  private static Optional<String> unlessEmpty(String text) {
    return Optional.of(text).filter(it -> !it.isEmpty());
  }

  private static Optional<Long> unlessZero(long number) {
    return Optional.of(number).filter(it -> it != 0);
  }
}
