package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.Interval;
import java.util.List;

/**
 * Reads a task's files of a table. It merges them if it claims an order, and reads them one after
 * the other if not. Of a file that reaches beyond the task's interval it keeps the rows inside.
 *
 * @param wanted where the filter lets rows be, in the space of the table's routing, ascending.
 *     Files that overlap none of these intervals are not read.
 */
public record TableScan(Scan scan, List<Interval> wanted) implements PhysicalOperator {
  public TableScan {
    wanted = List.copyOf(wanted);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return scan.columns();
  }
}
