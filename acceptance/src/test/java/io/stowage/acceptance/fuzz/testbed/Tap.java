package io.stowage.acceptance.fuzz.testbed;

import io.stowage.model.stage.Piece;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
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
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stands between a job runner and its workers, to note what they report and to stage a crash. */
final class Tap implements Execution {
  private final Testbed testbed;
  private final Execution execution;
  private final Optional<Crash> crash;
  private final Queue<Outcome.Work> work = new ConcurrentLinkedQueue<>();
  private int messages;

  Tap(Testbed testbed, Execution execution, Optional<Crash> crash) {
    this.testbed = testbed;
    this.execution = execution;
    this.crash = crash;
  }

  List<Outcome.Work> work() {
    return List.copyOf(work);
  }

  /** The crash, if the job lasted long enough for it. */
  Optional<Crash> crashed() {
    return crash.filter(planned -> messages > planned.message());
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    CompletableFuture<List<TaskOutcome>> outcomes = execution.run(stage, tasks);
    CompletableFuture<List<TaskOutcome>> noted =
        outcomes.whenComplete((ended, _) -> note(stage, ended));
    var _ = noted.whenComplete((_, _) -> outcomes.cancel(true));
    crash.filter(planned -> planned.message() == messages).ifPresent(this::strike);
    messages++;
    return noted;
  }

  private void note(Stage stage, @Nullable List<TaskOutcome> outcomes) {
    for (TaskOutcome outcome : outcomes == null ? List.<TaskOutcome>of() : outcomes) {
      if (outcome instanceof TaskOutcome.Done(TaskReport report)) {
        work.add(new Outcome.Work(stage, report.counters()));
      }
    }
  }

  private void strike(Crash planned) {
    switch (planned.kind()) {
      case DIES_UNNOTICED -> testbed.kill(planned.worker(), false);
      case DIES -> testbed.kill(planned.worker(), true);
      case RESTARTS -> testbed.restart(planned.worker());
    }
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
