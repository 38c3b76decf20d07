package io.stowage.acceptance.fuzz.testbed;

import io.stowage.coordinator.engine.ForwardingAttemptExecution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.stage.TaskReport;
import io.stowage.protocol.engine.AttemptExecution;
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
final class CrashInjectingExecution extends ForwardingAttemptExecution {
  private final FuzzClusterTestbed testbed;
  private final Optional<InjectedWorkerCrash> crash;
  private final Queue<FuzzJobOutcome.CompletedTask> work = new ConcurrentLinkedQueue<>();
  private int messages;

  CrashInjectingExecution(
      FuzzClusterTestbed testbed, AttemptExecution execution, Optional<InjectedWorkerCrash> crash) {
    super(execution);
    this.testbed = testbed;
    this.crash = crash;
  }

  List<FuzzJobOutcome.CompletedTask> work() {
    return List.copyOf(work);
  }

  /** The crash, if the job lasted long enough for it. */
  Optional<InjectedWorkerCrash> crashed() {
    return crash.filter(planned -> messages > planned.message());
  }

  @Override
  public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
    CompletableFuture<List<TaskOutcome>> outcomes = super.run(stage, tasks);
    CompletableFuture<List<TaskOutcome>> noted =
        outcomes.whenComplete((ended, _) -> recordReports(stage, ended));
    var _ = noted.whenComplete((_, _) -> outcomes.cancel(true));
    crash.filter(planned -> planned.message() == messages).ifPresent(this::injectCrash);
    messages++;
    return noted;
  }

  private void recordReports(Stage stage, @Nullable List<TaskOutcome> outcomes) {
    for (TaskOutcome outcome : outcomes == null ? List.<TaskOutcome>of() : outcomes) {
      if (outcome instanceof TaskOutcome.Done(TaskReport report)) {
        work.add(new FuzzJobOutcome.CompletedTask(stage, report.counters()));
      }
    }
  }

  private void injectCrash(InjectedWorkerCrash planned) {
    switch (planned.kind()) {
      case DIES_UNNOTICED -> testbed.kill(planned.worker(), false);
      case DIES -> testbed.kill(planned.worker(), true);
      case RESTARTS -> testbed.restart(planned.worker());
    }
  }
}
