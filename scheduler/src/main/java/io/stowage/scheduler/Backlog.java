package io.stowage.scheduler;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.Stream;

/** Tasks that are planned for one worker and could share a message, but have not been sent. */
final class Backlog<T> {
  final WorkerAgenda<T> agenda;
  final StageNode<T> stage;
  final int part;
  final SequencedSet<TaskNode<T>> tasks = new LinkedHashSet<>();

  /** Whether it waits for an earlier stage's outputs. */
  boolean isStalled;

  private long work;

  Backlog(WorkerAgenda<T> agenda, StageNode<T> stage, int part) {
    this.agenda = agenda;
    this.stage = stage;
    this.part = part;
  }

  /** A task that is repeated keeps others waiting, so it goes first. */
  void add(TaskNode<T> task) {
    if (task.output == TaskNode.Output.NONE && task.runs.isEmpty()) {
      tasks.addLast(task);
    } else {
      tasks.addFirst(task);
    }
    work += task.work;
    task.state = TaskNode.State.WAITING;
  }

  void remove(TaskNode<T> task) {
    tasks.remove(task);
    work -= task.work;
    task.state = TaskNode.State.IDLE;
  }

  /** So many of the tasks that could move: the last, which others have passed on, and the first. */
  List<TaskNode<T>> ends(int count) {
    if (isStalled) {
      return List.of();
    }
    return tasks.size() <= count
        ? List.copyOf(tasks.reversed())
        : Stream.concat(tasks.reversed().stream().limit(count / 2), tasks.stream().limit(count / 2))
            .toList();
  }

  double time() {
    return stage.timeOf((double) work);
  }
}
