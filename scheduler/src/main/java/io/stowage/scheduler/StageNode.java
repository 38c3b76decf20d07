package io.stowage.scheduler;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/** A stage as the scheduler sees it: its tasks, and how long they have turned out to take. */
public final class StageNode<T> {
  private final List<TaskNode<T>> tasks;

  /** The tasks whose outputs cannot be read now, and those of them that have none at all. */
  final Set<TaskNode<T>> unreadable = new LinkedHashSet<>();

  final Set<TaskNode<T>> missing = new LinkedHashSet<>();

  /** Blocked tasks that read all its outputs. */
  final Set<TaskNode<T>> waiters = new LinkedHashSet<>();

  private int reported;
  private double measuredWork;
  private double measuredNanos;

  /** Only tasks of the same {@code part} can be sent in one message. */
  public StageNode(List<T> subjects, ToIntFunction<T> part) {
    tasks = subjects.stream().map(it -> new TaskNode<>(it, this, part.applyAsInt(it))).toList();
    unreadable.addAll(tasks);
    missing.addAll(tasks);
  }

  public List<TaskNode<T>> tasks() {
    return tasks;
  }

  /** How long so much guessed work takes one core of a typical, idle worker. */
  double timeOf(double work) {
    return work * (isMeasured() ? measuredNanos / measuredWork : 1);
  }

  boolean isMeasured() {
    return measuredWork > 0;
  }

  /** Whether enough of its tasks have ended to say that another is late. */
  boolean isMostlyDone() {
    return isMeasured() && 2 * reported >= tasks.size();
  }

  void measure(double work, double nanos) {
    measuredWork += work;
    measuredNanos += nanos;
  }

  void setOutput(TaskNode<T> task, TaskNode.Output output) {
    reported += task.output == TaskNode.Output.NONE ? 1 : 0;
    task.output = output;
    var _ = output.isReadable() ? unreadable.remove(task) : unreadable.add(task);
    var _ =
        (output.isReadable() || output == TaskNode.Output.SILENT)
            ? missing.remove(task)
            : missing.add(task);
  }
}
