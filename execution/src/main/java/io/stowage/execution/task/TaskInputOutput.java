package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.CancellationToken;
import java.util.function.Consumer;

/**
 * The input, output and cancellation of one task.
 *
 * @param output receives, in order and on one thread at a time, the batches of a stage that does
 *     not write a table. They may be views of larger batches, so compact or encode them before
 *     keeping them.
 */
public record TaskInputOutput(
    TaskOutputReader inputs,
    Consumer<Batch> output,
    CancellationToken cancellation,
    OperatorOutputObserver observer) {
  public TaskInputOutput(
      TaskOutputReader inputs, Consumer<Batch> output, CancellationToken cancellation) {
    this(inputs, output, cancellation, OperatorOutputObserver.NONE);
  }
}
