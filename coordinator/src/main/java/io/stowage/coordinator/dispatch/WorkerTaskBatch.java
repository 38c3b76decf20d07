package io.stowage.coordinator.dispatch;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The tasks of one stage that were sent to one worker in one message. */
final class WorkerTaskBatch implements DispatchEvent {
  private final WorkerId worker;
  private final StageExecution stage;
  private final List<Integer> sent;
  private final Map<Integer, TaskExecution> kept;
  private final long startedAt;
  private final long epoch;
  private final double hedgedShare;
  private final CompletableFuture<List<TaskOutcome>> outcomes;

  /**
   * The keys of {@code tasks} are the ids under which they were sent.
   *
   * @param epoch as in {@link AttemptWorkers}
   * @param hedges how many of the tasks are hedges
   */
  WorkerTaskBatch(
      WorkerId worker,
      SequencedMap<Integer, TaskExecution> tasks,
      long startedAt,
      long epoch,
      int hedges,
      CompletableFuture<List<TaskOutcome>> outcomes) {
    this.worker = worker;
    this.stage = tasks.sequencedValues().getFirst().stage();
    this.sent = List.copyOf(tasks.keySet());
    this.kept = tasks;
    this.startedAt = startedAt;
    this.epoch = epoch;
    this.hedgedShare = (double) hedges / tasks.size();
    this.outcomes = outcomes;
  }

  WorkerId worker() {
    return worker;
  }

  StageExecution stage() {
    return stage;
  }

  long startedAt() {
    return startedAt;
  }

  long epoch() {
    return epoch;
  }

  double hedgedShare() {
    return hedgedShare;
  }

  CompletableFuture<List<TaskOutcome>> outcomes() {
    return outcomes;
  }

  /** Those that the worker is not known to have surrendered. The first is never asked for. */
  List<TaskExecution> tasks() {
    return List.copyOf(kept.values());
  }

  /** The same by id, in order. */
  Map<Integer, TaskExecution> tasksById() {
    return Collections.unmodifiableMap(kept);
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
