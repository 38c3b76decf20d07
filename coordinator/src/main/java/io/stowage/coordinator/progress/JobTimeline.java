package io.stowage.coordinator.progress;

import io.stowage.coordinator.engine.ForwardingAttemptExecution;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Records when each of a job's stages ran, and what its workers waited for. It watches the calls to
 * the workers, and so knows nothing of how they are scheduled. Safe for many threads.
 */
public final class JobTimeline {
  /** A recursive query can have many thousands, of which the latest are kept. */
  private static final int MOST_STAGES = 100;

  private final LongSupplier nanoClock;
  private final long arrivedAt;
  private final Deque<StageTimeline> stages = new ArrayDeque<>();

  /** The job arrives now. */
  public JobTimeline(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.arrivedAt = nanoClock.getAsLong();
  }

  public AttemptExecution watching(AttemptExecution execution) {
    return new ForwardingAttemptExecution(execution) {
      @Override
      public CompletableFuture<List<TaskOutcome>> run(Stage stage, List<Task> tasks) {
        Consumer<List<TaskOutcome>> answer = sent(stage, tasks);
        CompletableFuture<List<TaskOutcome>> outcomes = super.run(stage, tasks);
        CompletableFuture<List<TaskOutcome>> recorded =
            outcomes.thenApply(
                done -> {
                  answer.accept(done);
                  return done;
                });
        var _ =
            recorded.whenComplete(
                (_, _) -> {
                  answer.accept(List.of());
                  outcomes.cancel(true);
                });
        return recorded;
      }
    };
  }

  /** In the order of their starts. */
  public synchronized List<StageTimes> stages() {
    long now = micros();
    return stages.stream().map(stage -> stage.times(now)).toList();
  }

  /** A stage that runs again after others, for a lost output or in a later plan, is a new one. */
  private synchronized Consumer<List<TaskOutcome>> sent(Stage stage, List<Task> tasks) {
    StageTimeline timeline =
        stages.reversed().stream()
            .filter(
                each ->
                    each.stage() == stage.id()
                        && (each.isRunning() || each.equals(stages.getLast())))
            .findFirst()
            .orElseGet(() -> start(stage));
    StageTimeline.Call call = timeline.sent(tasks, micros());
    return outcomes -> {
      synchronized (this) {
        timeline.answered(call, outcomes, micros());
      }
    };
  }

  private StageTimeline start(Stage stage) {
    if (stages.size() == MOST_STAGES) {
      stages.removeFirst();
    }
    String kind =
        (stage.senders().isEmpty() ? "scan" : "exchange")
            + (stage.plan().operator().writesFiles() ? " and write" : "");
    stages.add(new StageTimeline(stage.id(), kind, micros()));
    return stages.getLast();
  }

  private long micros() {
    return (nanoClock.getAsLong() - arrivedAt) / 1000;
  }
}
