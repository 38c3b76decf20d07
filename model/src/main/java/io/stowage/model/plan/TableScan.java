package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.RoutingInterval;
import java.util.List;

/**
 * Reads a task's files of a table. It merges them if its plan node claims an order, and otherwise
 * reads one after another. If a file extends beyond the task's interval, only the rows inside are
 * returned.
 *
 * @param wanted the intervals of the table's routing that can contain rows which pass the filter,
 *     ascending. Files that overlap none of them are not read.
 */
public record TableScan(Scan scan, List<RoutingInterval> wanted) implements PhysicalOperator {
  public TableScan {
    wanted = List.copyOf(wanted);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return scan.columns();
  }
}
