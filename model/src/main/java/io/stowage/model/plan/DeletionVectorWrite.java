package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * Marks rows of a table as deleted. Its input has one column, of row ids, which may repeat. Each
 * task is given some of the table's files and a destination for each. For every file that loses a
 * row it writes a new deletion vector, whose id has the file's position in the task as its
 * sequence.
 *
 * <p>There is only one way to do this, so the coordinator adds the stage and the optimizer never
 * sees it.
 */
public record DeletionVectorWrite(String table) implements PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
