package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Layout;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.stream.Stream;

/**
 * Refuses a rewrite that could lose {@linkplain Table#hasOrder a table's order}. The write must ask
 * for a global order that ends in the rows' former positions, unless its ranges decide among ties.
 * {@link SinkOperatorVerifier} then proves that order, whatever sorts and exchanges the plan has.
 */
final class RewriteOrderVerifier {
  private RewriteOrderVerifier() {}

  static void check(JobPlan plan, Table table) {
    if (!table.hasOrder()) {
      return;
    }
    TableWrite sink = (TableWrite) plan.root().operator();
    List<SortKey> order = sink.write().orderBy();
    Layout layout = sink.layout();
    PlanRejection.require(
        !order.isEmpty()
            && (layout.ranges().filter(ranges -> ranges.keys().size() > order.size()).isPresent()
                || rowIds(plan.root()).map(SortKey::ascending).anyMatch(order.getLast()::equals)),
        "it could lose the order of table \"%s\"".formatted(table.name()));
  }

  private static Stream<Column> rowIds(PhysicalPlan node) {
    return node.operator() instanceof TableScan read
        ? read.scan().columnOf(Table.ROW_ID).stream()
        : node.inputs().stream().flatMap(RewriteOrderVerifier::rowIds);
  }
}
