package io.stowage.sql.bind;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import io.stowage.sql.rewrite.draft.FreshColumnIdAllocator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The logical plan of a DELETE, UPDATE or MERGE. The changes are computed once. Their row ids go to
 * deletion vectors, which is not part of this plan, and their new rows are written as by an INSERT.
 *
 * @param changes the shared subplan that has one row for each change. Empty if no row is written:
 *     then the root is a {@link ResultSink} of the row ids alone.
 * @param rowIdPosition where the row id is among the columns of that subplan or root
 */
public record RowChangeQuery(LogicalQuery query, OptionalInt changes, int rowIdPosition) {
  /** Completes the query that {@link StatementBinder} gives for such a statement. */
  public static RowChangeQuery of(LogicalQuery bound, Table table) {
    List<Column> outputs = bound.root().columns();
    if (outputs.size() == 1) {
      return new RowChangeQuery(bound, OptionalInt.empty(), 0);
    }
    LogicalPlan changes = bound.root().input();
    int id = bound.shared().isEmpty() ? 0 : bound.shared().lastKey() + 1;
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>(bound.shared());
    shared.put(id, changes);
    return new RowChangeQuery(
        new LogicalQuery(shared, writeNewRows(bound, id, table)),
        OptionalInt.of(id),
        changes.columns().indexOf(outputs.getFirst()));
  }

  /** The scan of a statement that deletes just the rows which pass that scan's filter. */
  public Optional<Scan> onlyScanOfDelete() {
    LogicalPlan input = query.root().input();
    LogicalPlan leaf = input.operator() instanceof Project ? input.input() : input;
    return changes.isEmpty() && leaf.operator() instanceof Scan scan && scan.readsRowIds()
        ? Optional.of(scan)
        : Optional.empty();
  }

  private static LogicalPlan writeNewRows(LogicalQuery bound, int changes, Table table) {
    List<Column> outputs = bound.root().columns();
    List<Column> available = bound.root().input().columns();
    FreshColumnIdAllocator ids = new FreshColumnIdAllocator(bound);
    SequencedMap<Column, Column> copies = new LinkedHashMap<>();
    List<Column> read =
        outputs.stream()
            .skip(1)
            .map(
                output ->
                    copies.computeIfAbsent(output, _ -> ids.next(output.name(), output.type())))
            .toList();
    MaterializedScan scan =
        new MaterializedScan(
            changes,
            List.copyOf(copies.values()),
            copies.keySet().stream().map(available::indexOf).toList());
    List<Column> newRow = read.subList(1, read.size());
    return LogicalPlan.of(
        new LogicalWrite(table.name(), table.fields(), newRow, table.layout()),
        LogicalPlan.of(
            new Project(newRow.stream().distinct().map(Project.Assignment::keep).toList()),
            LogicalPlan.of(new Filter(read.getFirst()), LogicalPlan.of(scan))));
  }
}
