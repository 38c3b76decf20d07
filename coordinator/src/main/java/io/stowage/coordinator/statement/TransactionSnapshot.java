package io.stowage.coordinator.statement;

import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.ReadTablesReply;
import io.stowage.catalog.reply.VersionsAsOf;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.View;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Has a query of a REPEATABLE READ transaction read the versions that its tables had at one moment
 * of their history, as if it named each FOR VERSION AS OF. The history keeps them, so nothing is
 * held between the queries. It keeps no names and no views, so the query fails where one of those
 * has changed, and where a version cannot be had.
 */
public record TransactionSnapshot(long serial) {
  /** Where a job's settings have the moment, among the points of its own AS OFs. */
  public static final String POINT = "snapshot";

  public static Optional<TransactionSnapshot> of(JobSettings settings) {
    return Optional.ofNullable(settings.resolution().pastPoints().get(POINT))
        .map(TransactionSnapshot::new);
  }

  public PlanningSnapshot applyTo(
      SqlStatement statement, PlanningSnapshot present, Catalog catalog) {
    List<Table> tables = publishedIn(present);
    List<String> names =
        Stream.concat(tables.stream().map(Table::name), present.views().stream().map(View::name))
            .filter(name -> !ObjectNames.isTemporary(name))
            .toList();
    VersionsAsOf then = catalog.call(new CatalogQuery.ReadVersionsAsOf(Optional.of(serial), names));
    names.stream()
        .filter(name -> !hasSameMeaning(name, then, statement, present.views()))
        .findFirst()
        .ifPresent(
            name -> {
              throw changed(name);
            });
    Map<String, String> pastNames = new TreeMap<>();
    for (Table table : tables) {
      long version = Objects.requireNonNull(then.versions().get(table.name()));
      // Only those who may read a table may read its past.
      boolean isClosed = present.closed().contains(table.name());
      if (isClosed && version != table.dataVersion()) {
        throw changed(table.name());
      }
      if (!isClosed) {
        pastNames.put(table.name(), new PastTableName(table.name(), true, version).toString());
      }
    }
    ReadTablesReply past = readPast(pastNames, present, catalog);
    TableLookup kept = TableLookup.of(past.tables());
    return present.with(
        name -> kept.find(pastNames.getOrDefault(name, name)).or(() -> present.tables().find(name)),
        past.hiddenBounds());
  }

  /** A version may have expired just now, or have ended before the user's present grant. */
  private static ReadTablesReply readPast(
      Map<String, String> pastNames, PlanningSnapshot present, Catalog catalog) {
    try {
      return catalog.call(
          new CatalogQuery.ReadTables(
              present.user(),
              pastNames.values().stream()
                  .map(name -> new RequiredPrivilege(name, RequiredPrivilege.Right.SELECT))
                  .toList()));
    } catch (StowageException e) {
      throw e.state() == SqlState.INSUFFICIENT_PRIVILEGE || e.state() == SqlState.UNDEFINED_TABLE
          ? changed(String.join("\" or \"", pastNames.keySet()))
          : e;
    }
  }

  /**
   * A view knows its inputs by their ids, and so finds one that has been renamed. But it names
   * their columns as they are called now, and a function may know only their names.
   */
  private static boolean hasSameMeaning(
      String name, VersionsAsOf then, SqlStatement statement, List<View> views) {
    List<View> readers = views.stream().filter(view -> view.reads(name)).toList();
    boolean isFoundByName =
        statement.names().anyMatch(name::equals)
            || readers.isEmpty()
            || readers.stream().anyMatch(View::isFunction);
    return then.versions().containsKey(name)
        && !(isFoundByName && then.renamed().contains(name))
        && (readers.isEmpty() || !then.withOtherColumns().contains(name));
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

  private static StowageException changed(String name) {
    return new StowageException(
        SqlState.SERIALIZATION_FAILURE,
        "\"%s\" was created, renamed or changed after this transaction's first query, and you cannot read it as it was then; begin again"
            .formatted(name));
  }
}
