package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.storage.external.ExternalFileWriter;
import java.util.function.Consumer;

/**
 * The input, output and cancellation of one task.
 *
 * @param output receives, in order and on one thread at a time, the batches of a stage that does
 *     not write a table. They may be views of larger batches, so compact or encode them before
 *     keeping them.
 * @param csvEncoder writes the rows of a stage whose output is external CSV
 */
public record TaskInputOutput(
    TaskOutputReader inputs,
    Consumer<Batch> output,
    CancellationToken cancellation,
    OperatorOutputObserver observer,
    ExternalFileWriter.CsvEncoder csvEncoder) {
  public TaskInputOutput(
      TaskOutputReader inputs, Consumer<Batch> output, CancellationToken cancellation) {
    this(inputs, output, cancellation, OperatorOutputObserver.NONE);
  }

  public TaskInputOutput(
      TaskOutputReader inputs,
      Consumer<Batch> output,
      CancellationToken cancellation,
      OperatorOutputObserver observer) {
    this(inputs, output, cancellation, observer, ExternalFileWriter.CsvEncoder.NONE);
  }
}
