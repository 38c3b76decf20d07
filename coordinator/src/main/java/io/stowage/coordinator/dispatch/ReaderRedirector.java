package io.stowage.coordinator.dispatch;

import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.Redirection;
import io.stowage.scheduler.TaskNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps running tasks informed of where their input is, so that no fault of a sender makes them
 * start again. They are told at once when an output moves. In case that is lost, they are told
 * again for as long as their heartbeats name its former worker.
 */
final class ReaderRedirector {
  private static final long REMINDER_INTERVAL = Duration.ofSeconds(1).toNanos();

  private final long attempt;
  private final AttemptExecution execution;
  private final AttemptDataTracker data;

  /** For each task with several outputs, the one of which its readers were last told. */
  private final Map<TaskExecution, TaskOutput> announced = new HashMap<>();

  ReaderRedirector(long attempt, AttemptExecution execution, AttemptDataTracker data) {
    this.attempt = attempt;
    this.execution = execution;
    this.data = data;
  }

  /** Tells the batches of those of these tasks' outputs that have a new place. */
  void announce(List<TaskExecution> changed, Collection<WorkerTaskBatch> running) {
    List<TaskExecution> moved = new ArrayList<>();
    for (TaskExecution run : changed) {
      if (run.everyOutput().size() > 1
          && run.isAvailable(data)
          && !run.output().equals(announced.getOrDefault(run, run.everyOutput().getFirst()))) {
        announced.put(run, run.output());
        moved.add(run);
      }
    }
    for (WorkerTaskBatch reader : moved.isEmpty() ? List.<WorkerTaskBatch>of() : running) {
      tell(
          reader,
          moved.stream().filter(reader::reads).flatMap(run -> movesOf(run, reader)).toList(),
          List.of());
    }
  }

  /** Answers the batch's last heartbeat, and returns the outputs that hold it up. */
  Set<TaskNode<TaskExecution>> follow(WorkerTaskBatch reader, long now) {
    Set<TaskNode<TaskExecution>> awaited = new LinkedHashSet<>();
    List<Redirection.Move> moves = new ArrayList<>();
    Set<WorkerId> absent = new LinkedHashSet<>();
    for (WorkerId sender : awaitedSenders(reader)) {
      for (TaskExecution run : data.producersOn(sender)) {
        if (!reader.reads(run)) {
          continue;
        }
        if (!run.isAvailable(data)) {
          absent.add(sender);
          awaited.add(run.node());
        } else if (run.output().worker().equals(sender) && data.isLagging(sender)) {
          awaited.add(run.node());
        }
        if (run.everyOutput().size() > 1) {
          movesOf(run, reader).forEach(moves::add);
        }
      }
    }
    if (!(moves.isEmpty() && absent.isEmpty()) && reader.tryRemind(now, REMINDER_INTERVAL)) {
      tell(reader, moves, List.copyOf(absent));
    }
    return awaited;
  }

  private List<WorkerId> awaitedSenders(WorkerTaskBatch reader) {
    return execution.clusterLoad().activity(reader.worker()).stages().stream()
        .filter(it -> it.attempt() == attempt && it.stage() == reader.stage().id())
        .flatMap(it -> it.awaitedSenders().stream())
        .distinct()
        .toList();
  }

  private Stream<Redirection.Move> movesOf(TaskExecution run, WorkerTaskBatch reader) {
    return run.outputFor(reader.worker(), data).filter(_ -> run.isAvailable(data)).stream()
        .flatMap(
            place ->
                run.everyOutput().stream()
                    .filter(former -> former.task() != place.task())
                    .map(
                        former ->
                            new Redirection.Move(former.task(), place.task(), place.worker())));
  }

  private void tell(WorkerTaskBatch reader, List<Redirection.Move> moves, List<WorkerId> absent) {
    if (!(moves.isEmpty() && absent.isEmpty()) && !reader.outcomes().isDone()) {
      // What it fetches may now differ from what was planned.
      reader.stage().markRetried();
      execution.redirect(reader.worker(), new Redirection(reader.firstTask(), moves, absent));
    }
  }
}
