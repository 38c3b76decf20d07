package io.stowage.coordinator.dispatch;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.stowage.coordinator.taskplanning.AssignedInput;
import io.stowage.coordinator.taskplanning.TaskAssignment;
import io.stowage.model.layout.KeyHash;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Says which workers can run a task whose inputs are all available. */
final class TaskCandidates {
  /** A task that any worker could run is offered to its planned ones, and a few more. */
  private static final int MOST_CANDIDATES = 6;

  private static final int MOST_EXAMINED = 24;

  private final AttemptDataTracker data;
  private final OutputForwarding forwarding;

  TaskCandidates(AttemptDataTracker data, OutputForwarding forwarding) {
    this.data = data;
    this.forwarding = forwarding;
  }

  /**
   * The first worker that is well, or else one that has trouble calling others, or a cordoned one.
   */
  Optional<WorkerId> homeOf(TaskExecution run) {
    if (run.stage().onlyForwards()) {
      return run.assignment().preferred().stream().filter(it -> canReach(run, it)).findFirst();
    }
    return firstOf(run, worker -> isWell(run, worker))
        .or(() -> firstOf(run, data::takesTasks))
        .or(() -> firstOf(run, data::isCordoned));
  }

  private Optional<WorkerId> firstOf(TaskExecution run, Predicate<WorkerId> wanted) {
    for (WorkerId worker : run.hasLaunchesLeft() ? all(run) : List.<WorkerId>of()) {
      if (wanted.test(worker) && canReach(run, worker)) {
        return Optional.of(worker);
      }
    }
    return Optional.empty();
  }

  /** A writer outside its files' copyset would make one more copy, so others are a last resort. */
  List<WorkerId> candidatesOf(TaskExecution run) {
    List<WorkerId> preferred = run.assignment().preferred();
    boolean staysInCopyset =
        run.stage().plan().operator().writesFiles()
            && preferred.stream().filter(data::takesTasks).count() > 1;
    List<WorkerId> candidates = new ArrayList<>();
    for (WorkerId worker :
        Iterables.limit(
            staysInCopyset ? preferred : inPlace(run.assignment(), run), MOST_EXAMINED)) {
      if (!candidates.contains(worker)
          && isWell(run, worker)
          && mayRunOn(run, worker)
          && forwarding.needsNone(run, worker)) {
        candidates.add(worker);
        if (candidates.size() == MOST_CANDIDATES) {
          break;
        }
      }
    }
    return candidates;
  }

  /** Whether the worker can run the task, given the task outputs that it reads. */
  boolean mayRunOn(TaskExecution run, WorkerId worker) {
    return run.hasLaunchesLeft() && data.answers(worker) && hasFiles(run, worker);
  }

  /** For a task without a home, whether a silent worker could run it once it answers. */
  boolean mayRunOnSilentWorker(TaskExecution run) {
    return Streams.stream(all(run)).anyMatch(it -> data.isSilent(it) && hasFiles(run, it));
  }

  /** For a task without a home, a worker whose outputs would have to be made again elsewhere. */
  Optional<WorkerId> blockingHolder(TaskExecution run) {
    return Streams.stream(all(run))
        .filter(worker -> hasFiles(run, worker))
        .flatMap(worker -> forwarding.unreachedHolders(run, worker))
        .findFirst();
  }

  private boolean isWell(TaskExecution run, WorkerId worker) {
    return data.takesTasks(worker)
        && !(run.stage().usesNetwork() && data.links().isPoorCaller(worker));
  }

  private boolean canReach(TaskExecution run, WorkerId worker) {
    return mayRunOn(run, worker) && forwarding.neededOn(run, worker).isPresent();
  }

  private boolean hasFiles(TaskExecution run, WorkerId worker) {
    return run.mayTry(worker)
        && data.isUsable(worker)
        && run.assignment().inputs().values().stream()
            .allMatch(
                input ->
                    input instanceof AssignedInput.LocalOutputs
                        || input.isReadableOn(worker, data));
  }

  /** Workers that already have the outputs which the task reads in place come first. */
  private Iterable<WorkerId> all(TaskExecution run) {
    TaskAssignment assignment = run.assignment();
    return Iterables.concat(
        run.awaitedOn().stream().toList(),
        inPlace(assignment, run),
        lazily(() -> inPlace(assignment.withoutLocalOutputs(), run)));
  }

  /** Beyond the preferred workers, each task starts at another, so that they spread. */
  private Iterable<WorkerId> inPlace(TaskAssignment assignment, TaskExecution run) {
    Iterable<WorkerId> others =
        lazily(
            () -> {
              List<WorkerId> all =
                  AssignedInput.eligibleWorkers(assignment.inputs().values(), data)
                      .orElseGet(data::up);
              // Tasks whose outputs must meet later go to the same one.
              long hash =
                  run.stage().isJoinedInPlace() ? 0 : KeyHash.combine(KeyHash.SEED, run.index());
              int first = all.isEmpty() ? 0 : Math.floorMod(hash, all.size());
              return Iterables.concat(all.subList(first, all.size()), all.subList(0, first));
            });
    return Iterables.concat(
        Iterables.filter(assignment.preferred(), worker -> hasLocalOutputs(assignment, worker)),
        others);
  }

  private boolean hasLocalOutputs(TaskAssignment assignment, WorkerId worker) {
    return assignment.inputs().values().stream()
        .allMatch(
            input ->
                !(input instanceof AssignedInput.LocalOutputs) || input.isReadableOn(worker, data));
  }

  private static Iterable<WorkerId> lazily(Supplier<Iterable<WorkerId>> workers) {
    return () -> workers.get().iterator();
  }
}
