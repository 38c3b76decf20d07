package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.nullableBigint;
import static io.stowage.coordinator.systemtables.SystemTable.text;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.BackupSummary;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.reply.HistoryPage;
import io.stowage.catalog.reply.HistoryStatus;
import io.stowage.catalog.reply.UnerasedCopy;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** The system tables that say what is kept of the past. */
final class HistorySystemTables {
  static final SystemTable<HistoryEntry> TABLE_HISTORY =
      new SystemTable<>(
          "system.table_history",
          List.of(
              text("name", HistoryEntry::name),
              bigint("version", HistoryEntry::version),
              moment("published_at", entry -> Optional.of(entry.publishedAt())),
              nullableBigint("job_id", entry -> unlessZero(entry.jobId())),
              bigint("row_count", HistoryEntry::rows),
              bigint("bytes", HistoryEntry::bytes),
              moment("kept_until", entry -> entry.ending().map(HistoryEntry.Ending::keptUntil)),
              moment("ended_at", entry -> entry.ending().map(HistoryEntry.Ending::at)),
              bigint(
                  "kept_bytes",
                  entry -> entry.ending().map(HistoryEntry.Ending::heldBytes).orElse(0L)),
              bigint("table_id", HistoryEntry::tableId),
              moment("rows_changed_at", entry -> Optional.of(entry.lastRowChange().at())),
              nullableBigint(
                  "rows_changed_by", entry -> unlessZero(entry.lastRowChange().jobId()))),
          HistorySystemTables::entries);

  static final SystemTable<HistoryStatus> TOTALS =
      new SystemTable<>(
          "system.history_totals",
          List.of(
              bigint("kept_versions", HistoryStatus::keptVersions),
              bigint("kept_bytes", HistoryStatus::heldBytes),
              bigint("catalog_bytes", HistoryStatus::catalogBytes),
              bigint("evicted_versions", HistoryStatus::evictedVersions),
              moment("last_evicted_at", status -> unlessZero(status.lastEvictedAt()))),
          (sources, _) -> Stream.of(sources.catalog().call(new CatalogQuery.ReadHistoryStatus())));

  /** Only superusers see its rows. */
  static final SystemTable<BackupSummary> BACKUPS =
      new SystemTable<>(
          "system.backups",
          List.of(
              SystemTable.nullableText("name", BackupSummary::name),
              moment("taken_at", backup -> unlessZero(backup.takenAt())),
              SystemTable.truth("keeps_files", BackupSummary::keepsFiles)),
          (sources, pushdown) ->
              pushdown.ownRights().user().superuser()
                  ? sources.catalog().call(new CatalogQuery.ListBackups()).stream()
                  : Stream.empty());

  static final SystemTable<UnerasedCopy> UNERASED =
      new SystemTable<>(
          "system.unerased_copies",
          List.of(
              text("name", UnerasedCopy::table),
              text("kind", UnerasedCopy::kind),
              text("holder", UnerasedCopy::holder)),
          (sources, pushdown) ->
              sources
                  .catalog()
                  .call(
                      new CatalogQuery.FindUnerasedCopies(
                          pushdown.visibility().reader(), Optional.empty()))
                  .stream());

  private HistorySystemTables() {}

  private static Stream<HistoryEntry> entries(
      SystemTableSources sources, SystemTablePushdown pushdown) {
    UserIdentity user = pushdown.visibility().reader();
    List<String> names = pushdown.texts("name");
    return names.isEmpty()
        ? entries(sources.catalog(), user, Optional.empty())
        : names.stream().flatMap(name -> entries(sources.catalog(), user, Optional.of(name)));
  }

  private static Stream<HistoryEntry> entries(
      Catalog catalog, UserIdentity user, Optional<String> name) {
    return Stream.iterate(
            Optional.of(
                catalog.call(new CatalogQuery.ListTableHistory(user, name, Optional.empty()))),
            Optional::isPresent,
            page ->
                page.flatMap(HistoryPage::last)
                    .map(
                        last ->
                            catalog.call(
                                new CatalogQuery.ListTableHistory(user, name, Optional.of(last)))))
        .flatMap(page -> page.orElseThrow().entries().stream());
  }

  private static Optional<Long> unlessZero(long number) {
    return Optional.of(number).filter(own -> own != 0);
  }

  /** It has a zone, so that its text means the same after AS OF in any session. */
  private static <T> SystemTable.Attribute<T> moment(
      String name, Function<T, Optional<Long>> millis) {
    return new SystemTable.Attribute<>(
        new Field(name, DataType.TIMESTAMPTZ),
        thing ->
            millis
                .apply(thing)
                .<Value>map(time -> new Value.Whole(TimeUnit.MILLISECONDS.toMicros(time)))
                .orElse(Value.NULL));
  }
}
