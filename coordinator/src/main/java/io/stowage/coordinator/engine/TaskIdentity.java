package io.stowage.coordinator.engine;

import io.stowage.model.layout.Scheme;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskInput;
import io.stowage.protocol.engine.CopyInputChunk;
import java.util.List;
import java.util.Optional;

/**
 * What all launches of a task have in common, wherever they run.
 *
 * @param inputs those that are not other tasks' outputs, which move when they are made again
 */
record TaskIdentity(
    long attempt, int stage, Optional<Scheme> cuts, int partition, List<TaskInput> inputs) {
  /** Stands for the stage id of the tasks that load the input of a COPY. */
  private static final int LOADING = -1;

  static TaskIdentity of(CopyInputChunk chunk) {
    return new TaskIdentity(
        0, LOADING, Optional.empty(), Long.hashCode(chunk.firstLine()), List.of());
  }

  static TaskIdentity of(Stage stage, Task task) {
    return new TaskIdentity(
        stage.attempt(),
        stage.id(),
        stage.cuts(),
        task.partition(),
        task.sources().keySet().stream()
            .sorted()
            .map(task.sources()::get)
            .filter(
                input ->
                    !(input instanceof TaskInput.Senders || input instanceof TaskInput.TaskOutputs))
            .toList());
  }
}
