package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.scheduler.Batch;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The tasks of one stage that were sent to one worker in one message. */
final class WorkerTaskBatch implements DispatchEvent {
  private final Batch<TaskExecution> scheduled;
  private final StageExecution stage;
  private final List<Integer> sent;
  private final Map<Integer, TaskExecution> kept;
  private final long epoch;
  private final CompletableFuture<List<TaskOutcome>> outcomes;
  private OptionalLong remindedAt = OptionalLong.empty();

  /**
   * The keys of {@code tasks} are the ids under which they were sent.
   *
   * @param epoch as in {@link AttemptWorkers}
   */
  WorkerTaskBatch(
      Batch<TaskExecution> scheduled,
      SequencedMap<Integer, TaskExecution> tasks,
      long epoch,
      CompletableFuture<List<TaskOutcome>> outcomes) {
    this.scheduled = scheduled;
    this.stage = tasks.sequencedValues().getFirst().stage();
    this.sent = List.copyOf(tasks.keySet());
    this.kept = tasks;
    this.epoch = epoch;
    this.outcomes = outcomes;
  }

  WorkerId worker() {
    return scheduled.worker();
  }

  Batch<TaskExecution> scheduled() {
    return scheduled;
  }

  StageExecution stage() {
    return stage;
  }

  long epoch() {
    return epoch;
  }

  CompletableFuture<List<TaskOutcome>> outcomes() {
    return outcomes;
  }

  /** Those that the worker is not known to have surrendered. */
  List<TaskExecution> tasks() {
    return List.copyOf(kept.values());
  }

  /** The same by id, in order. */
  Map<Integer, TaskExecution> tasksById() {
    return Collections.unmodifiableMap(kept);
  }

  /** The id by which its worker knows it. */
  int firstTask() {
    return sent.getFirst();
  }

  /** Whether one of its tasks may have to fetch that one's output. */
  boolean reads(TaskExecution producer) {
    int from = producer.stage().id();
    return kept.values().stream()
        .flatMap(run -> run.assignment().inputs().values().stream())
        .anyMatch(
            input ->
                switch (input) {
                  case AssignedInput.AllSenders(int id) -> id == from;
                  case AssignedInput.SomeSenders(int id, List<Integer> outputs, boolean _) ->
                      id == from && outputs.contains(producer.index());
                  case AssignedInput.AlignedOutputs(int id, List<Integer> outputs) ->
                      id == from && outputs.contains(producer.index());
                  case AssignedInput _ -> false;
                });
  }

  /** Whether so long has passed since this last returned true. */
  boolean tryRemind(long now, long interval) {
    boolean isDue = remindedAt.stream().allMatch(at -> now - at >= interval);
    remindedAt = isDue ? OptionalLong.of(now) : remindedAt;
    return isDue;
  }

  Optional<TaskExecution> remove(int id) {
    return Optional.ofNullable(kept.remove(id));
  }

  boolean hasSucceeded() {
    return outcomes.state() == Future.State.SUCCESS
        && outcomesByTask().values().stream().allMatch(TaskOutcome.Done.class::isInstance);
  }

  /** The outcome of each of its {@link #tasks}, once the worker has answered. */
  Map<TaskExecution, TaskOutcome> outcomesByTask() {
    List<TaskOutcome> all = outcomes.join();
    Map<TaskExecution, TaskOutcome> byTask = new LinkedHashMap<>();
    for (int i = 0; i < all.size(); i++) {
      TaskExecution run = kept.get(sent.get(i));
      if (run != null) {
        byTask.put(run, all.get(i));
      }
    }
    return byTask;
  }
}
