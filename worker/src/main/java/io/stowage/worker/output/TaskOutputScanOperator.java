package io.stowage.worker.output;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.MaterializedScan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads some columns of a task output on this worker directly, without partitioning or encoding it.
 */
public final class TaskOutputScanOperator implements BatchOperator {
  private final TaskOutputBuffer output;
  private final List<Column> columns;
  private final int[] positions;
  private final int batches;
  private int next;

  public TaskOutputScanOperator(TaskOutputBuffer output, MaterializedScan scan) {
    this.output = output;
    this.columns = scan.columns();
    this.positions = scan.positions().stream().mapToInt(Integer::intValue).toArray();
    this.batches = output.batches();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    return next < batches ? output.batch(next++).project(positions) : null;
  }

  @Override
  public void close() {
    next = batches;
  }
}
