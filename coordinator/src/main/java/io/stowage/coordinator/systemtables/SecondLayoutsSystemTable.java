package io.stowage.coordinator.systemtables;

import static io.stowage.coordinator.systemtables.SystemTable.bigint;
import static io.stowage.coordinator.systemtables.SystemTable.text;
import static io.stowage.coordinator.systemtables.SystemTable.truth;

import io.stowage.catalog.access.SystemTableVisibility;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.coordinator.workload.SecondLayoutCostBenefit;
import io.stowage.coordinator.workload.WorkloadLayoutProfile;
import io.stowage.model.table.Field;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableLookup;
import io.stowage.sql.bind.LayoutClauseFormatter;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * {@code system.layouts}. A user sees the second layouts of the tables that the user sees, and a
 * stored join only by seeing both of its tables.
 */
final class SecondLayoutsSystemTable {
  record LayoutRow(
      SecondLayoutSummary summary,
      SecondLayoutCostBenefit account,
      boolean showsBounds,
      boolean isStaleJoin) {
    SecondLayout layout() {
      return summary.layout();
    }

    String clauses() {
      return showsBounds
          ? LayoutClauseFormatter.of(layout().layout(), summary.fields())
          : LayoutClauseFormatter.withoutBounds(layout().layout(), summary.fields());
    }

    /** No row of a stale join can be read, so all count as behind. */
    long rowsBehind() {
      return isStaleJoin
          ? Math.max(1, Math.max(layout().statistics().rows(), layout().remainderRows()))
          : layout().remainderRows();
    }

    Optional<String> joinedWith() {
      return layout().join().map(stored -> stored.join().sql());
    }

    String columns() {
      return summary.fields().stream().map(Field::name).collect(Collectors.joining(", "));
    }
  }

  static final SystemTable<LayoutRow> TABLE =
      new SystemTable<>(
          "system.layouts",
          List.of(
              text("table_name", row -> row.summary().table()),
              text("name", row -> row.layout().name()),
              text("layout", LayoutRow::clauses),
              text("columns", LayoutRow::columns),
              truth("automatic", row -> row.layout().automatic()),
              bigint("bytes", row -> row.summary().bytes()),
              bigint("rows_behind", LayoutRow::rowsBehind),
              bigint("reads", row -> row.account().reads().count()),
              bigint("saved_bytes", row -> row.account().reads().bytes()),
              bigint("version", row -> row.layout().version()),
              bigint("row_count", row -> row.layout().statistics().rows()),
              bigint("files", row -> row.layout().statistics().files()),
              bigint("min_copies", row -> row.summary().minCopies()),
              bigint("omitted_keys", row -> row.layout().omittedKeys().size()),
              SystemTable.nullableText("joined_with", LayoutRow::joinedWith)),
          SecondLayoutsSystemTable::rows);

  private SecondLayoutsSystemTable() {}

  private static Stream<LayoutRow> rows(SystemTableSources sources, SystemTablePushdown pushdown) {
    Catalog catalog = sources.catalog();

    SystemTableVisibility visibility = pushdown.visibility();
    WorkloadLayoutProfile workload = sources.workload().catchUp();
    return catalog
        .allSecondLayouts()
        .filter(summary -> summary.tables().allMatch(visibility::includes))
        .map(
            summary ->
                new LayoutRow(
                    summary,
                    workload.account(summary.table(), summary.layout().name()),
                    summary.tables().allMatch(visibility::seesBoundsOf),
                    summary.layout().isJoin() && summary.isStaleJoin(tablesOf(summary, catalog))));
  }

  /** As they are listed, so that they are of the same moment as the layout. */
  private static TableLookup tablesOf(SecondLayoutSummary layout, Catalog catalog) {
    return TableLookup.of(
        layout
            .tables()
            .distinct()
            .flatMap(name -> ClusterSystemTables.summary(catalog, name))
            .map(TableSummary::table)
            .toList());
  }
}
