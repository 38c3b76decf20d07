package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Cancellation;
import java.util.function.Consumer;

/**
 * The input, output and cancellation of one task.
 *
 * @param output receives, in order, the batches of a stage that does not write a table. They may be
 *     views of larger batches, so compact or encode them before keeping them.
 */
public record TaskLinks(
    HeldInputs inputs, Consumer<Batch> output, Cancellation cancellation, NodeObserver observer) {
  public TaskLinks(HeldInputs inputs, Consumer<Batch> output, Cancellation cancellation) {
    this(inputs, output, cancellation, NodeObserver.NONE);
  }
}
