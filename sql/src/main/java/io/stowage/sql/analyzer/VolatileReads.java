package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import io.stowage.sql.subquery.SubqueryPlaceholders;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;

/**
 * The tables that a statement reads within calls of VOLATILE functions that may be made for each
 * row. In PostgreSQL such a call sees the rows that its statement has written so far. Here all
 * calls read one snapshot, so {@code next_id()} would give every row the same id.
 */
final class VolatileReads {
  private final SubqueryPlaceholders subqueries;
  private final Deque<View> calls = new ArrayDeque<>();
  private final List<Read> reads = new ArrayList<>();
  private boolean writesOneRow;
  private boolean hasBranches;

  /** A call that is made once comes before all rows, unless it is in a later branch of a union. */
  private record Read(String table, View function, boolean isOnce) {}

  VolatileReads(SubqueryPlaceholders subqueries) {
    this.subqueries = subqueries;
  }

  /** Binds the body of such a call. */
  <T> T within(View function, Supplier<T> work) {
    calls.push(function);
    try {
      return work.get();
    } finally {
      calls.pop();
    }
  }

  /** Binds a subquery or a WITH query, which PostgreSQL computes once unless it is correlated. */
  BoundQuery subquery(Supplier<BoundQuery> work) {
    int first = reads.size();
    BoundQuery query = work.get();
    if (reads.size() > first
        && calls.isEmpty()
        && isOneRow(query.plan())
        && subqueries.freeColumns(query.plan()).isEmpty()) {
      reads
          .subList(first, reads.size())
          .replaceAll(read -> new Read(read.table(), read.function(), true));
    }
    return query;
  }

  void noteScanOf(Table table) {
    if (!calls.isEmpty()) {
      reads.add(new Read(table.name(), calls.getFirst(), false));
    }
  }

  /** Takes the rows of an INSERT, before its subqueries have become joins. */
  void noteInserted(LogicalPlan rows) {
    writesOneRow = isOneRow(rows);
    hasBranches =
        !reads.isEmpty()
            && rows.nodes()
                .anyMatch(it -> it.operator() instanceof UnionAll && it.inputs().size() > 1);
  }

  /** Throws if a call may have to see a row that the statement has written to this table. */
  void requireNoneOf(Table target) {
    for (Read read : reads) {
      if (read.table().equals(target.name()) && !writesOneRow && (!read.isOnce() || hasBranches)) {
        throw new StowageException(
            SqlState.FEATURE_NOT_SUPPORTED,
            "the VOLATILE function %s reads \"%s\", and cannot see the rows that this statement writes there; declare it STABLE to read the table as it was before, or number the rows with row_number()"
                .formatted(
                    ObjectNames.localName(read.function().name()),
                    ObjectNames.localName(target.name())));
      }
    }
  }

  private static boolean isOneRow(LogicalPlan plan) {
    return switch (plan.operator()) {
      case Values values -> values.rows().size() <= 1;
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Project _, Filter _, UnionAll _ ->
          plan.inputs().size() == 1 && isOneRow(plan.inputs().getFirst());
      default -> false;
    };
  }
}
