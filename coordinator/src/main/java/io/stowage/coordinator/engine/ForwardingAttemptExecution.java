package io.stowage.coordinator.engine;

import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.CopyInputChunk;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.engine.SurrenderedTasks;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A decorator that forwards every call that a subclass does not override. */
public abstract class ForwardingAttemptExecution implements AttemptExecution {
  private final AttemptExecution execution;

  protected ForwardingAttemptExecution(AttemptExecution execution) {
    this.execution = execution;
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    return execution.run(stage, tasks);
  }

  @Override
  public CompletableFuture<TaskOutcome> load(
      WorkerId worker, int task, List<Field> fields, CopyInputChunk chunk) {
    return execution.load(worker, task, fields, chunk);
  }

  @Override
  public Stream<EncodedResultRows> read(
      TaskOutput output, List<DataType> types, ResultRowFormat form) {
    return execution.read(output, types, form);
  }

  @Override
  public CompletableFuture<Boolean> copy(DataFile file, WorkerId from, WorkerId to) {
    return execution.copy(file, from, to);
  }

  @Override
  public CompletableFuture<Boolean> verify(DataFile file, WorkerId holder) {
    return execution.verify(file, holder);
  }

  @Override
  public CompletableFuture<List<DataFile>> awaitCopies(
      WorkerId writer, long other, List<Integer> tasks) {
    return execution.awaitCopies(writer, other, tasks);
  }

  @Override
  public CompletableFuture<Boolean> ping(WorkerId worker) {
    return execution.ping(worker);
  }

  @Override
  public CompletableFuture<SurrenderedTasks> surrender(
      WorkerId worker, List<Integer> tasks, int atLeast) {
    return execution.surrender(worker, tasks, atLeast);
  }

  @Override
  public CompletableFuture<List<StartedTasks>> stopOrphan(WorkerId worker, long former) {
    return execution.stopOrphan(worker, former);
  }

  @Override
  public CompletableFuture<List<Integer>> adopt(WorkerId worker, long former, List<Integer> tasks) {
    return execution.adopt(worker, former, tasks);
  }

  @Override
  public ClusterLoad clusterLoad() {
    return execution.clusterLoad();
  }

  @Override
  public void release(List<TaskOutput> outputs) {
    execution.release(outputs);
  }

  @Override
  public void redirect(WorkerId worker, Redirection news) {
    execution.redirect(worker, news);
  }

  @Override
  public void retire(List<TaskOutput> outputs) {
    execution.retire(outputs);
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
