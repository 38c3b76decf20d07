package io.stowage.scheduler;

import io.stowage.scheduler.Facts.Input;
import io.stowage.scheduler.TaskNode.Goal;
import io.stowage.scheduler.TaskNode.Output;
import io.stowage.scheduler.TaskNode.State;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Knows which tasks must run: those that the caller waits for, and those whose outputs such a task
 * needs and cannot read, through all earlier stages.
 *
 * <p>Say that a worker dies with one output of a stage that 1,000 tasks read. Each reader that is
 * about to be sent finds the stage incomplete, and waits for it. The first of them opens the lost
 * task. When that has ended, the stage wakes its waiters. No other task is looked at.
 *
 * <p>Among 1,000 senders some are always silent, so those hold up no reader. It starts, fetches
 * from the others, and gets the rest from the sender or from its repeat, whichever is there first.
 */
final class Demand<T> {
  /** What keeps a task from starting. */
  enum Obstacle {
    NONE,
    SOME_OUTPUTS,
    WHOLE_STAGE
  }

  private final Facts<T> facts;
  private final Fleet<T> fleet;
  private final Deque<TaskNode<T>> open = new ArrayDeque<>();

  Demand(Facts<T> facts, Fleet<T> fleet) {
    this.facts = facts;
    this.fleet = fleet;
  }

  /** Has the task looked at, unless its next run is planned already. */
  void open(TaskNode<T> task) {
    if (task.state == State.IDLE) {
      task.state = State.OPEN;
      open.add(task);
    }
  }

  /** Has the task looked at, if it is in that state. */
  void reopen(TaskNode<T> task, State from) {
    if (task.state == from) {
      task.state = State.IDLE;
      open(task);
      if (task.stalls != null) {
        task.stalls.isStalled = false;
        fleet.toFill.add(task.stalls.agenda);
        task.stalls = null;
      }
    }
  }

  boolean hasOpenTasks() {
    return !open.isEmpty();
  }

  /** The next open task that must run and can start. */
  Optional<TaskNode<T>> nextStartable() {
    while (!open.isEmpty()) {
      TaskNode<T> task = open.remove();
      task.state = State.IDLE;
      if (needsRun(task) && blockIfInputIsMissing(task) == Obstacle.NONE) {
        return Optional.of(task);
      }
    }
    return Optional.empty();
  }

  void outputChanged(TaskNode<T> task, Output output) {
    task.stage.setOutput(task, output);
    if (!output.isReadable()) {
      reopen(task, State.PARKED);
      open(task);
      return;
    }
    task.awaitedBy = null;
    reopen(task, State.BLOCKED);
    if (task.hasWaiters()) {
      wake(task.waiters());
    }
    if (task.stage.missing.isEmpty()) {
      wake(task.stage.waiters);
    }
  }

  /** Has an output made again, if it cannot be read. */
  void await(TaskNode<T> producer, Batch<T> reader) {
    if (!producer.output.isReadable()) {
      producer.awaitedBy = reader;
      open(producer);
    }
  }

  /** A batch that starts will wait for all that it needs of silent workers. */
  void started(Batch<T> reader) {
    Set<StageNode<T>> wholeStages = new HashSet<>();
    for (TaskNode<T> task : reader.nodes) {
      for (Input<T> input : facts.inputsOf(task.subject)) {
        if (input.positions().isPresent() || wholeStages.add(input.stage())) {
          among(input, input.stage().unreadable).forEach(producer -> await(producer, reader));
        }
      }
    }
  }

  private void wake(Set<TaskNode<T>> waiters) {
    if (!waiters.isEmpty()) {
      waiters.forEach(waiter -> reopen(waiter, State.BLOCKED));
      waiters.clear();
    }
  }

  boolean needsRun(TaskNode<T> task) {
    return !task.output.isReadable()
        && !task.isCovered()
        && (task.goal == Goal.READABLE
            || (task.goal == Goal.ENDED_ONCE && task.output == Output.NONE)
            || (task.awaitedBy != null && task.awaitedBy.isRunning)
            || (task.hasWaiters() && isAnyStillWaiting(task.waiters()))
            || isAnyStillWaiting(task.stage.waiters));
  }

  /** Drops the waiters that it finds to have lost interest. */
  private boolean isAnyStillWaiting(Set<TaskNode<T>> waiters) {
    for (Iterator<TaskNode<T>> each = waiters.iterator(); each.hasNext(); ) {
      TaskNode<T> waiter = each.next();
      if (waiter.state == State.BLOCKED && needsRun(waiter)) {
        return true;
      }
      each.remove();
      reopen(waiter, State.BLOCKED);
    }
    return false;
  }

  /** Makes an idle task wait for the inputs that cannot be read, and opens their tasks. */
  Obstacle blockIfInputIsMissing(TaskNode<T> task) {
    Obstacle obstacle = Obstacle.NONE;
    for (Input<T> input : facts.inputsOf(task.subject)) {
      StageNode<T> stage = input.stage();
      if (among(input, input.mayBeAwaited() ? stage.missing : stage.unreadable).isEmpty()) {
        continue;
      }
      Collection<TaskNode<T>> missing = among(input, stage.unreadable);
      task.state = State.BLOCKED;
      if (input.positions().isEmpty()) {
        obstacle = Obstacle.WHOLE_STAGE;
        if (stage.waiters.isEmpty()) {
          missing.forEach(this::open);
        }
        stage.waiters.add(task);
      } else {
        obstacle = obstacle == Obstacle.NONE ? Obstacle.SOME_OUTPUTS : obstacle;
        for (TaskNode<T> producer : missing) {
          producer.waiters().add(task);
          open(producer);
        }
      }
    }
    return obstacle;
  }

  boolean hasAllInputs(TaskNode<T> task) {
    return facts.inputsOf(task.subject).stream()
        .allMatch(input -> among(input, input.stage().unreadable).isEmpty());
  }

  /** Those of some tasks of an input's stage that it reads. */
  private static <T> Collection<TaskNode<T>> among(Input<T> input, Set<TaskNode<T>> tasks) {
    if (tasks.isEmpty() || input.positions().isEmpty()) {
      return tasks;
    }
    List<TaskNode<T>> all = input.stage().tasks();
    return input.positions().get().stream().map(all::get).filter(tasks::contains).toList();
  }
}
