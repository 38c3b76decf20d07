package io.stowage.coordinator.statement;

import io.stowage.catalog.job.UnseenSubpartitions;
import io.stowage.coordinator.taskplanning.SubpartitionPruning;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.Value;
import io.stowage.sql.statement.UntypedConstant;
import java.util.List;
import java.util.Optional;

/**
 * Refuses a job of a night unless the filters of its scans exclude some subpartitions. It does not
 * matter whether those have rows now, since a later night may also have dropped them.
 */
record UnseenSubpartitionGuard(UnseenSubpartitions unseen, TableLookup tables) {
  void check(LogicalQuery query) {
    for (LogicalPlan node : query.nodes().toList()) {
      if (node.operator() instanceof Scan scan) {
        List<String> values = unseen.valuesOf(scan.table());
        if (!values.isEmpty() && mayRead(scan, tables.get(scan.table()), values)) {
          throw UnseenSubpartitions.seenIn(scan.table());
        }
      }
    }
  }

  private static boolean mayRead(Scan scan, Table table, List<String> constants) {
    Optional<Subpartitioning> by = table.layout().subpartitioning();
    if (by.isEmpty()) {
      return true;
    }
    List<Value> values;
    try {
      values =
          constants.stream()
              .map(it -> UntypedConstant.parse(it).exactlyAs(by.get().type().heldAs()))
              .toList();
    } catch (StowageException _) {
      // The table has got other subpartitions since.
      return true;
    }
    return SubpartitionPruning.mayPassAny(scan, table, values);
  }
}
