package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Cancellation;
import java.util.function.Consumer;

/**
 * What connects a task to the world outside it.
 *
 * @param output receives, in order, the batches of a stage that writes no table. They may look into
 *     larger ones: compact or encode them before keeping them.
 */
public record TaskLinks(
    HeldInputs inputs, Consumer<Batch> output, Cancellation cancellation, NodeObserver observer) {
  public TaskLinks(HeldInputs inputs, Consumer<Batch> output, Cancellation cancellation) {
    this(inputs, output, cancellation, NodeObserver.NONE);
  }
}
