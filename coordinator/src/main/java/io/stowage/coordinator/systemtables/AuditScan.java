package io.stowage.coordinator.systemtables;

import com.google.common.base.Functions;
import com.google.common.collect.Maps;
import io.stowage.catalog.auditrecord.AuditPage;
import io.stowage.catalog.auditrecord.AuditRecord;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.systemtables.AuditSystemTables.AuditRow;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plans one scan of {@code system.audit}, as the rows that the catalog holds and a scan of the
 * stored table.
 *
 * <p>Rows move from the one to the other at any time. So the catalog's are read first, the newest
 * first, and the table gives only those before the last that was read. Begin pins it later, and so
 * finds every row that had left the catalog.
 */
final class AuditScan {
  private final Catalog catalog;
  private final SystemTablePushdown pushdown;
  private long oldestRead = Long.MAX_VALUE;
  private long archivedThrough;

  AuditScan(Catalog catalog, SystemTablePushdown pushdown) {
    this.catalog = catalog;
    this.pushdown = pushdown;
  }

  /** {@code isStored} says whether the statement's snapshot has the stored table. */
  LogicalPlan plan(SystemTableReadLimiter.Reader reader, boolean isStored, IntSupplier columnIds) {
    boolean inOrder = pushdown.limit().order().isEmpty() || pushdown.isDescending("id");
    long firstWanted = Math.max(1, pushdown.atLeast("id"));
    LogicalPlan recent =
        new SystemTableRowCollector(pushdown, inOrder, reader)
            .collect(AuditSystemTables.AUDIT.rowsOf(recentRows(firstWanted), pushdown));
    if (archivedThrough < firstWanted) {
      return recent;
    }
    if (!isStored) {
      throw new AuditArchivedException();
    }
    Scan scan = pushdown.scan();
    Map<Column, Column> ofRecent = renumbered(scan.columns(), columnIds);
    Map<Column, Column> ofStored = renumbered(scan.columns(), columnIds);
    return LogicalPlan.of(
        new UnionAll(
            scan.columns(),
            List.of(List.copyOf(ofRecent.values()), List.copyOf(ofStored.values()))),
        renamed(recent, ofRecent),
        LogicalPlan.of(storedScan(ofStored, columnIds)));
  }

  private Stream<AuditRow> recentRows(long firstWanted) {
    return Stream.generate(() -> oldestRead > firstWanted ? nextPage() : List.<AuditRecord>of())
        .takeWhile(page -> !page.isEmpty())
        .flatMap(List::stream)
        .flatMap(
            record ->
                IntStream.iterate(record.accesses().size() - 1, at -> at >= 0, at -> at - 1)
                    .mapToObj(at -> new AuditRow(record, at)));
  }

  private List<AuditRecord> nextPage() {
    AuditPage page = catalog.call(new CatalogQuery.ListAudit(oldestRead));
    archivedThrough = page.archivedThrough();
    if (!page.records().isEmpty()) {
      oldestRead = page.records().getLast().firstId();
    }
    return page.records();
  }

  private Scan storedScan(Map<Column, Column> renumbered, IntSupplier columnIds) {
    Scan scan = pushdown.scan();
    List<Column> columns = new ArrayList<>(renumbered.values());
    List<Integer> fields = new ArrayList<>(scan.fields());
    if (!fields.contains(0)) {
      columns.add(new Column(columnIds.getAsInt(), "id", DataType.BIGINT));
      fields.add(0);
    }
    List<Expr> conditions =
        new ArrayList<>(scan.filter().substitute(Functions.forMap(renumbered)).conjuncts());
    conditions.add(
        FunctionCall.predicate(
            ScalarFunction.LESS, columns.get(fields.indexOf(0)), Literal.bigint(oldestRead)));
    return new Scan(scan.table(), columns, fields, Expr.and(conditions));
  }

  /** The collected rows, which may be under a filter, with other columns. */
  private static LogicalPlan renamed(LogicalPlan rows, Map<Column, Column> renumbered) {
    return rows.operator() instanceof Filter(Expr condition)
        ? LogicalPlan.of(
            new Filter(condition.substitute(Functions.forMap(renumbered))),
            renamed(rows.input(), renumbered))
        : LogicalPlan.of(
            new Values(List.copyOf(renumbered.values()), ((Values) rows.operator()).rows()));
  }

  private static Map<Column, Column> renumbered(List<Column> columns, IntSupplier ids) {
    return Maps.toMap(columns, old -> new Column(ids.getAsInt(), old.name(), old.type()));
  }
}
