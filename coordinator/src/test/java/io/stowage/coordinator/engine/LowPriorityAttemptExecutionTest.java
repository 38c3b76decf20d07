package io.stowage.coordinator.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Values;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class LowPriorityAttemptExecutionTest {
  private static final WorkerId WORKER = new WorkerId("w");
  private static final PhysicalPlan PLAN =
      new PhysicalPlan(
          new Values(List.of(), List.of()),
          List.of(),
          DeliveredProperties.unordered(Distribution.SINGLE),
          DataSize.ZERO);
  private static final Stage STAGE =
      new Stage(1, 1, PLAN, Optional.empty(), Map.of(), Map.of(), Optional.empty());
  private static final List<Task> TASKS =
      IntStream.range(0, 4).mapToObj(id -> new Task(id, WORKER, 0, Map.of(), List.of())).toList();

  private record Sent(List<Task> tasks, CompletableFuture<List<TaskOutcome>> outcomes) {
    void finish() {
      outcomes.complete(
          Collections.nCopies(
              tasks.size(), new TaskOutcome.Failed(new TaskFault.WorkerLost(WORKER))));
    }
  }

  private final BlockingQueue<Sent> sent = new LinkedBlockingQueue<>();
  private final AtomicBoolean hasUserJobs = new AtomicBoolean(true);

  @Test
  void tasksGoOneAtATimeOnlyWhileUsersHaveJobs() throws InterruptedException {
    CompletableFuture<List<TaskOutcome>> all = run();
    Sent first = sent.take();
    assertThat(first.tasks()).isEqualTo(TASKS.subList(0, 1));
    assertThat(sent).isEmpty();

    hasUserJobs.set(false);
    first.finish();
    Sent rest = sent.take();
    assertThat(rest.tasks()).isEqualTo(TASKS.subList(1, 4));

    rest.finish();
    assertThat(all.join()).hasSize(4);
  }

  @Test
  void cancellingStopsTheRunningTask() throws InterruptedException {
    run().cancel(true);

    assertThat(sent.take().outcomes()).isCancelled();
  }

  @SuppressWarnings("NullAway") // Only the overridden method is called.
  private CompletableFuture<List<TaskOutcome>> run() {
    AttemptExecution recording =
        new ForwardingAttemptExecution(null) {
          @Override
          public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
            Sent call = new Sent(tasks, new CompletableFuture<>());
            sent.add(call);
            return call.outcomes();
          }
        };
    return LowPriorityAttemptExecution.engine(_ -> recording, hasUserJobs::get)
        .open(1)
        .run(STAGE, TASKS);
  }
}
