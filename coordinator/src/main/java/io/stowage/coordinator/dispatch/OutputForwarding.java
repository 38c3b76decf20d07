package io.stowage.coordinator.dispatch;

import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.model.table.WorkerId;
import io.stowage.scheduler.Scheduler;
import io.stowage.scheduler.TaskNode.Goal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Brings task outputs to where a task can read them. To forward an output is to have another worker
 * fetch all of it and keep a copy.
 *
 * <p>Say that a task on A needs an output on B, and that A has failed to reach B. The output is
 * forwarded to C, and A reads it there, while everybody else still reads it from B. Or say that a
 * task was to read an output in place on B, but B cannot write the task's files. The output is then
 * forwarded to the worker that takes the task over.
 */
final class OutputForwarding {
  /** A copy of {@code output} that {@code target} is to fetch. */
  record Forward(TaskExecution output, WorkerId target) {}

  /** An output that a task cannot read as things are. */
  private record Obstacle(TaskExecution output, boolean mustBeLocal) {}

  private final AttemptDataTracker data;
  private final IntSupplier stageIds;

  /** For each task that forwards an output, the task that made the output. */
  private final Map<TaskExecution, TaskExecution> originals = new HashMap<>();

  /** The forwarders that tasks wait for. Each is tried once. */
  private final Set<TaskExecution> underWay = new LinkedHashSet<>();

  /** For each output that is being forwarded, the tasks that wait for that. */
  private final Map<TaskExecution, List<TaskExecution>> held = new HashMap<>();

  private final Map<StageExecution, List<Forward>> requested = new LinkedHashMap<>();

  OutputForwarding(AttemptDataTracker data, IntSupplier stageIds) {
    this.data = data;
    this.stageIds = stageIds;
  }

  Optional<TaskExecution> originalOf(TaskExecution forwarder) {
    return Optional.ofNullable(originals.get(forwarder));
  }

  boolean needsNone(TaskExecution run, WorkerId worker) {
    return obstacles(run, worker).isEmpty();
  }

  /** What must be forwarded before a task can start on a worker, or empty if nothing would do. */
  Optional<List<Forward>> neededOn(TaskExecution run, WorkerId worker) {
    List<Forward> forwards = new ArrayList<>();
    for (Obstacle obstacle : obstacles(run, worker)) {
      Optional<WorkerId> target = nextHop(obstacle, worker);
      if (target.isEmpty() || run.stage().onlyForwards()) {
        return Optional.empty();
      }
      forwards.add(new Forward(obstacle.output(), target.get()));
    }
    return Optional.of(forwards);
  }

  /** The holders of a task's inputs that this worker has failed to reach. */
  Stream<WorkerId> unreachedHolders(TaskExecution run, WorkerId worker) {
    return obstacles(run, worker).stream()
        .map(obstacle -> obstacle.output().output().worker())
        .filter(holder -> data.links().isBroken(worker, holder));
  }

  /** Notes that a task waits for these. One output is forwarded to one worker at a time. */
  void request(TaskExecution reader, List<Forward> forwards) {
    for (Forward forward : forwards) {
      held.computeIfAbsent(
              forward.output(),
              output -> {
                requested.computeIfAbsent(output.stage(), _ -> new ArrayList<>()).add(forward);
                return new ArrayList<>();
              })
          .add(reader);
    }
  }

  void startRequested(Scheduler<TaskExecution> scheduler) {
    requested.forEach(
        (stage, own) -> {
          for (TaskExecution forwarder : stage.forwarding(own, stageIds.getAsInt()).runs()) {
            originals.put(forwarder, own.get(forwarder.index()).output());
            underWay.add(forwarder);
            scheduler.want(forwarder.node(), Goal.ENDED_ONCE);
          }
        });
    requested.clear();
  }

  /** Has the tasks that waited for a forwarder look again, whether it has succeeded or not. */
  void end(TaskExecution forwarder, Scheduler<TaskExecution> scheduler) {
    if (underWay.remove(forwarder)) {
      scheduler.want(forwarder.node(), Goal.NOTHING);
      Optional.ofNullable(held.remove(originals.get(forwarder)))
          .ifPresent(readers -> readers.forEach(reader -> scheduler.resume(reader.node())));
    }
  }

  void endAllTo(Predicate<WorkerId> targets, Scheduler<TaskExecution> scheduler) {
    startRequested(scheduler);
    underWay.stream()
        .filter(forwarder -> targets.test(forwarder.assignment().preferred().getFirst()))
        .toList()
        .forEach(forwarder -> end(forwarder, scheduler));
  }

  private List<Obstacle> obstacles(TaskExecution run, WorkerId worker) {
    List<Obstacle> obstacles = new ArrayList<>();
    for (AssignedInput input : run.assignment().inputs().values()) {
      boolean local = input instanceof AssignedInput.LocalOutputs;
      if (local || data.links().countFrom(worker) > 0) {
        for (TaskExecution output : data.producersOf(input)) {
          if (output.output().measure().rows() > 0
              && output
                  .outputFor(worker, data)
                  .filter(copy -> !local || copy.worker().equals(worker))
                  .isEmpty()) {
            obstacles.add(new Obstacle(output, local));
          }
        }
      }
    }
    return obstacles;
  }

  /** One holder's outputs all go to the same worker, and those of different holders spread out. */
  private Optional<WorkerId> nextHop(Obstacle obstacle, WorkerId reader) {
    TaskExecution output = obstacle.output();
    if (obstacle.mustBeLocal() && !output.mayForwardTo(reader)) {
      return Optional.empty();
    }
    if (output.outputFor(reader, data).isPresent()) {
      return Optional.of(reader);
    }
    List<WorkerId> workers = new ArrayList<>(data.usableWorkers());
    Collections.rotate(workers, -workers.indexOf(output.output().worker()));
    return workers.stream()
        .filter(worker -> data.answers(worker) && !data.links().isBroken(reader, worker))
        .filter(worker -> output.mayForwardTo(worker) && output.outputFor(worker, data).isPresent())
        .min(Comparator.comparing(data::isCordoned).thenComparingInt(data.links()::countFrom));
  }
}
