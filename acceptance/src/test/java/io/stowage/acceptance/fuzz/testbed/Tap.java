package io.stowage.acceptance.fuzz.testbed;

import io.stowage.coordinator.job.ForwardingExecution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.protocol.engine.Execution;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Wraps the connection from a job runner to its workers, to record what the tasks report and to
 * inject a crash.
 */
final class Tap extends ForwardingExecution {
  private final Testbed testbed;
  private final Optional<Crash> crash;
  private final Queue<Outcome.Work> work = new ConcurrentLinkedQueue<>();
  private int messages;

  Tap(Testbed testbed, Execution execution, Optional<Crash> crash) {
    super(execution);
    this.testbed = testbed;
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
    CompletableFuture<List<TaskOutcome>> outcomes = super.run(stage, tasks);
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
}
