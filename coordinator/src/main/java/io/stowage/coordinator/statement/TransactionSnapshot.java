package io.stowage.coordinator.statement;

import com.google.common.collect.Lists;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Has a query of a REPEATABLE READ transaction read the versions that its tables had at one moment
 * of their history, as if it named each FOR VERSION AS OF. The history keeps them, so nothing is
 * held between the queries. Where a version cannot be had, the query fails.
 */
public record TransactionSnapshot(long serial) {
  /** Where a job's settings have the moment, among the points of its own AS OFs. */
  public static final String POINT = "snapshot";

  public static Optional<TransactionSnapshot> of(JobSettings settings) {
    return Optional.ofNullable(settings.resolution().pastPoints().get(POINT))
        .map(TransactionSnapshot::new);
  }

  public PlanningSnapshot applyTo(PlanningSnapshot present, Catalog catalog) {
    List<Table> tables = publishedIn(present);
    Map<String, Long> versions =
        catalog
            .call(
                new CatalogQuery.ReadVersionsAsOf(
                    Optional.of(serial), Lists.transform(tables, Table::name)))
            .versions();
    Map<String, String> pastNames = new TreeMap<>();
    for (Table table : tables) {
      Long version = versions.get(table.name());
      // Only those who may read a table may read its past.
      boolean isClosed = present.closed().contains(table.name());
      if (version == null || (isClosed && version != table.dataVersion())) {
        throw changed(table.name());
      }
      if (!isClosed) {
        pastNames.put(table.name(), new PastTableName(table.name(), true, version).toString());
      }
    }
    ReadTablesReply past =
        catalog.call(
            new CatalogQuery.ReadTables(
                present.user(),
                pastNames.values().stream()
                    .map(name -> new RequiredPrivilege(name, RequiredPrivilege.Right.SELECT))
                    .toList()));
    TableLookup kept = TableLookup.of(past.tables());
    return present.with(
        name -> kept.find(pastNames.getOrDefault(name, name)).or(() -> present.tables().find(name)),
        past.hiddenBounds());
  }

  /** A table that is read as it is now must not change before it is pinned. */
  PlannedStatement verifying(PlanningSnapshot snapshot, PlannedStatement planned) {
    return new PlannedStatement(
        planned.readWriteSet(),
        planned.demand(),
        planned.files(),
        planned.claim(),
        context -> {
          for (Table table : publishedIn(snapshot)) {
            if (context
                .pinned(table.name())
                .filter(pinned -> pinned.dataVersion() != table.dataVersion())
                .isPresent()) {
              throw changed(table.name());
            }
          }
          return planned.body().run(context);
        });
  }

  private static List<Table> publishedIn(PlanningSnapshot snapshot) {
    return snapshot.stored().stream()
        .filter(
            table ->
                !PastTableName.isOne(table.name())
                    && !ObjectNames.isTemporary(table.name())
                    && SystemTableScanInliner.find(table.name()).isEmpty())
        .toList();
  }

  private static StowageException changed(String table) {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "table \"%s\" was created or changed after this transaction's first query, and you cannot read it as it was then; begin again"
            .formatted(table));
  }
}
