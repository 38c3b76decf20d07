package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The tables that a statement reads within calls of VOLATILE functions that may be made for each
 * row. In PostgreSQL such a call sees the rows that its statement has written so far. Here all
 * calls read one snapshot, so {@code next_id()} would give every row the same id.
 */
final class VolatileReads {
  private final Deque<View> calls = new ArrayDeque<>();
  private final Map<String, View> readers = new HashMap<>();
  private boolean writesOneRow;

  /** Binds the body of such a call. */
  <T> T within(View function, Supplier<T> work) {
    calls.push(function);
    try {
      return work.get();
    } finally {
      calls.pop();
    }
  }

  void noteScanOf(Table table) {
    if (!calls.isEmpty()) {
      readers.putIfAbsent(table.name(), calls.getFirst());
    }
  }

  /** Takes the rows of an INSERT, before its subqueries have become joins. */
  void noteInserted(LogicalPlan rows) {
    writesOneRow =
        rows.nodes()
            .allMatch(
                node ->
                    switch (node.operator()) {
                      case Project _, Filter _ -> true;
                      case Values values -> values.rows().size() <= 1;
                      case UnionAll _ -> node.inputs().size() == 1;
                      default -> false;
                    });
  }

  /** Throws if a call may have to see a row that the statement has written to this table. */
  void requireNoneOf(Table target) {
    View function = readers.get(target.name());
    if (function != null && !writesOneRow) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the VOLATILE function %s reads \"%s\", and cannot see the rows that this statement writes there; declare it STABLE to read the table as it was before, or number the rows with row_number()"
              .formatted(
                  ObjectNames.localName(function.name()), ObjectNames.localName(target.name())));
    }
  }
}
