package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.storage.external.ExternalFileWriter;
import java.util.function.Consumer;

/**
 * The input, output and checkpoint of one task.
 *
 * @param output receives, in order and on one thread at a time, the batches of a stage that does
 *     not write a table. They may be lent, or views of larger ones, so compact or encode them
 *     before keeping them.
 * @param csvEncoder writes the rows of a stage whose output is external CSV
 */
public record TaskInputOutput(
    TaskOutputReader inputs,
    Consumer<Batch> output,
    TaskCheckpoint checkpoint,
    OperatorOutputObserver observer,
    ExternalFileWriter.CsvEncoder csvEncoder) {
  public TaskInputOutput(
      TaskOutputReader inputs, Consumer<Batch> output, TaskCheckpoint checkpoint) {
    this(inputs, output, checkpoint, OperatorOutputObserver.NONE);
  }

  public TaskInputOutput(
      TaskOutputReader inputs,
      Consumer<Batch> output,
      TaskCheckpoint checkpoint,
      OperatorOutputObserver observer) {
    this(inputs, output, checkpoint, observer, ExternalFileWriter.CsvEncoder.NONE);
  }
}
