package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Deferred;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.stage.Piece;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Held inputs whose batches are given: each is one sender's, or the piece of the task of its index.
 */
record FixedInputs(List<Batch> batches, AtomicInteger opened) implements HeldInputs {
  FixedInputs(Batch... batches) {
    this(List.of(batches), new AtomicInteger());
  }

  @Override
  public Operator piece(TaskContext context, int node, HeldScan scan, Piece piece) {
    return stream(context, scan, batches.get(piece.task()));
  }

  @Override
  public List<Operator> senders(TaskContext context, int node, HeldScan scan) {
    return batches.stream().map(batch -> stream(context, scan, batch)).toList();
  }

  private Operator stream(TaskContext context, HeldScan scan, Batch batch) {
    return new Deferred(
        scan.columns(),
        () -> {
          opened.incrementAndGet();
          context.countScanned(batch.rows());
          return Operator.of(scan.columns(), List.of(batch));
        });
  }
}
