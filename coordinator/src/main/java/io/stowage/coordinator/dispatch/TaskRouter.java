package io.stowage.coordinator.dispatch;

import com.google.common.collect.Streams;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Chooses the worker for a task, and the task outputs that must be forwarded before it can start
 * there. To forward an output is to have another worker fetch all of it and keep a copy.
 *
 * <p>Say that a task on A needs an output on B, and that A has failed to reach B. The output is
 * forwarded to C, and A reads it there, while everybody else still reads it from B. Or say that a
 * task was to read an output in place on B, but B cannot write the task's files. The output is then
 * forwarded to the worker that takes the task over.
 */
final class TaskRouter {
  private final AttemptDataTracker data;

  /** A copy of {@code output} that {@code target} is to fetch. */
  record Forward(TaskExecution output, WorkerId target) {}

  /** The task can start on this worker once these outputs have been forwarded. */
  record Route(WorkerId worker, List<Forward> forwards) {}

  /** An output that a task cannot read as things are. */
  private record Obstacle(TaskExecution output, boolean mustBeLocal) {}

  TaskRouter(AttemptDataTracker data) {
    this.data = data;
  }

  /** The best route to a worker that answers, for a task whose inputs are all available. */
  Optional<Route> route(TaskExecution run, ToLongFunction<WorkerId> load) {
    Predicate<WorkerId> isPoor =
        worker -> data.links().isPoorCaller(worker) && run.stage().usesNetwork();
    Predicate<WorkerId> takesTasks = data::takesTasks;
    return firstRoute(run, candidates(run, load).filter(takesTasks.and(isPoor.negate())))
        .or(() -> firstRoute(run, candidates(run, load).filter(takesTasks.and(isPoor))))
        .or(() -> firstRoute(run, candidates(run, load).filter(data::isCordoned)));
  }

  /** For a task without a route, whether a silent worker could run it once it answers. */
  boolean mayRunOnSilentWorker(TaskExecution run) {
    return candidates(run, _ -> 0).anyMatch(data::isSilent);
  }

  /** A route to one of the {@code wanted} workers that needs nothing forwarded. */
  Optional<Route> directRoute(
      TaskExecution run, ToLongFunction<WorkerId> load, Predicate<WorkerId> wanted) {
    return run.assignment()
        .candidateWorkers(data, load)
        .filter(
            worker ->
                data.takesTasks(worker)
                    && run.mayTry(worker)
                    && wanted.test(worker)
                    && obstacles(run, worker).isEmpty())
        .findFirst()
        .map(worker -> new Route(worker, List.of()));
  }

  /** For a task without a route, a worker whose outputs would have to be made again elsewhere. */
  Optional<WorkerId> blockingHolder(TaskExecution run) {
    return candidates(run, _ -> 0)
        .flatMap(
            worker ->
                obstacles(run, worker).stream()
                    .map(obstacle -> obstacle.output().output().worker())
                    .filter(holder -> data.links().isBroken(worker, holder)))
        .findFirst();
  }

  /** Workers that already have the outputs which the task reads in place come first. */
  private Stream<WorkerId> candidates(TaskExecution run, ToLongFunction<WorkerId> load) {
    TaskAssignment assignment = run.assignment();
    Supplier<Stream<WorkerId>> others =
        () -> assignment.withoutLocalOutputs().candidateWorkers(data, load);
    return Streams.concat(
            run.awaitedOn().filter(worker -> others.get().anyMatch(worker::equals)).stream(),
            inPlace(run, load),
            Stream.of(others).flatMap(Supplier::get))
        .filter(run::mayTry);
  }

  /**
   * The workers on which nothing that the task reads in place has to move. A task that is repeated,
   * or that has lost its planned worker, goes to the least busy. Otherwise one worker would get all
   * the work of another.
   */
  private Stream<WorkerId> inPlace(TaskExecution run, ToLongFunction<WorkerId> load) {
    TaskAssignment assignment = run.assignment();
    Stream<WorkerId> planned = assignment.candidateWorkers(data, load);
    boolean hasPlannedWorker =
        assignment.preferred().stream().limit(1).allMatch(data::takesTasks) && !run.isReported();
    if (hasPlannedWorker || run.stage().isJoinedInPlace() || assignment.readsAlignedOutputs()) {
      return planned;
    }
    // A first run stays with its slice, where later stages and its files are expected.
    return planned.sorted(
        Comparator.comparing(
                (WorkerId worker) -> !run.isReported() && !assignment.preferred().contains(worker))
            .thenComparingLong(load));
  }

  private Optional<Route> firstRoute(TaskExecution run, Stream<WorkerId> workers) {
    return workers.distinct().flatMap(worker -> routeOn(run, worker).stream()).findFirst();
  }

  private Optional<Route> routeOn(TaskExecution run, WorkerId worker) {
    List<Forward> forwards = new ArrayList<>();
    for (Obstacle obstacle : obstacles(run, worker)) {
      Optional<WorkerId> target = nextHop(obstacle, worker);
      if (target.isEmpty()) {
        return Optional.empty();
      }
      forwards.add(new Forward(obstacle.output(), target.get()));
    }
    return Optional.of(new Route(worker, forwards));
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
        .min(Comparator.comparingInt(data.links()::countFrom));
  }
}
