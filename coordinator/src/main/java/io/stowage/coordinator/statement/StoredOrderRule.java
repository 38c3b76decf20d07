package io.stowage.coordinator.statement;

import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.sql.statement.SqlStatement;

/**
 * Finds the statements that must deliver a table in the order in which it is stored, because it may
 * have been made with ORDER BY. A second layout has the same rows in another order, so these read
 * none.
 */
final class StoredOrderRule {
  private StoredOrderRule() {}

  /** Whether it sends a table's rows to a client or to files, with no condition and no ORDER BY. */
  static boolean appliesTo(SqlStatement.Planned statement, LogicalQuery query) {
    return query
        .nodes()
        .allMatch(
            node ->
                switch (node.operator()) {
                  case ResultSink result -> result.order().isEmpty();
                  case LogicalWrite write ->
                      statement instanceof SqlStatement.CopyToLocation && write.order().isEmpty();
                  case Limit limit -> limit.order().isEmpty();
                  case Scan scan -> scan.filter().equals(Literal.TRUE);
                  case Project _, MaterializedScan _ -> true;
                  case LogicalOperator _ -> false;
                });
  }
}
