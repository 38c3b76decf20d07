package io.stowage.coordinator.job;

import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.InputChunk;
import io.stowage.protocol.engine.RowForm;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.engine.TextRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A decorator that forwards every call that a subclass does not override. */
public abstract class ForwardingExecution implements Execution {
  private final Execution execution;

  protected ForwardingExecution(Execution execution) {
    this.execution = execution;
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    return execution.run(stage, tasks);
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      WorkerId worker, int task, List<Field> fields, InputChunk chunk) {
    return execution.load(worker, task, fields, chunk);
  }

  @Override
  public Stream<TextRows> read(Piece piece, List<DataType> types, RowForm form) {
    return execution.read(piece, types, form);
  }

  @Override
  public CompletableFuture<Boolean> copy(DataFile file, WorkerId from, WorkerId to) {
    return execution.copy(file, from, to);
  }

  @Override
  public CompletableFuture<Boolean> ping(WorkerId worker) {
    return execution.ping(worker);
  }

  @Override
  public ClusterLoad clusterLoad() {
    return execution.clusterLoad();
  }

  @Override
  public void release(List<Piece> pieces) {
    execution.release(pieces);
  }

  @Override
  public CompletableFuture<List<DataFile>> finishCopies() {
    return execution.finishCopies();
  }

  @Override
  public void close() {
    execution.close();
  }
}
