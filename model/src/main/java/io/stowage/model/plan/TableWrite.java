package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.layout.Layout;
import java.util.List;

/**
 * Writes each task's rows to files, checking row by row that they follow the layout.
 *
 * @param layout as declared, or else as delivered. An unpartitioned table that was not declared so
 *     ends up with one partition for each task, whatever this says.
 * @param uniqueKeys sets of field positions that are unique among the rows written
 */
public record TableWrite(LogicalWrite write, Layout layout, List<List<Integer>> uniqueKeys)
    implements PhysicalOperator {
  public TableWrite {
    uniqueKeys = List.copyOf(uniqueKeys);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return write.columns();
  }
}
