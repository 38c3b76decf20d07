package io.stowage.coordinator.progress;

import com.google.common.collect.MapMaker;
import io.stowage.coordinator.engine.ForwardingAttemptExecution;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** By identity, since the plans of one job give their stages the same ids. */
  private final Map<PhysicalPlan, StageTimeline> byPlan =
      new MapMaker().weakKeys().concurrencyLevel(1).makeMap();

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
            outcomes.whenComplete(
                (done, _) -> answer.accept(Objects.requireNonNullElse(done, List.of())));
        var _ = recorded.whenComplete((_, _) -> outcomes.cancel(true));
        return recorded;
      }
    };
  }

  /** In the order of their starts. */
  public synchronized List<StageTimes> stages() {
    long now = micros();
    return stages.stream().map(stage -> stage.times(now)).toList();
  }

  private synchronized Consumer<List<TaskOutcome>> sent(Stage stage, List<Task> tasks) {
    StageTimeline timeline = byPlan.computeIfAbsent(stage.plan(), _ -> start(stage));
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
