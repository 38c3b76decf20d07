package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.LazyOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.stage.TaskOutput;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Held inputs whose batches are given: each is one sender's, or the piece of the task of its index.
 */
record FakeTaskOutputReader(List<Batch> batches, AtomicInteger opened) implements TaskOutputReader {
  FakeTaskOutputReader(Batch... batches) {
    this(List.of(batches), new AtomicInteger());
  }

  @Override
  public BatchOperator taskOutput(
      TaskContext context, int node, MaterializedScan scan, TaskOutput piece) {
    return stream(context, scan, batches.get(piece.task()));
  }

  @Override
  public List<BatchOperator> senders(TaskContext context, int node, MaterializedScan scan) {
    return batches.stream().map(batch -> stream(context, scan, batch)).toList();
  }

  private BatchOperator stream(TaskContext context, MaterializedScan scan, Batch batch) {
    return new LazyOperator(
        scan.columns(),
        () -> {
          opened.incrementAndGet();
          context.countScanned(batch.rows());
          return BatchOperator.of(scan.columns(), List.of(batch));
        });
  }
}
