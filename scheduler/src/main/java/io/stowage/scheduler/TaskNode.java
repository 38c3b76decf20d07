package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A task as the scheduler sees it, through all its runs. */
public final class TaskNode<T> {
  /** Where the best of a task's outputs is. */
  public enum Output {
    /** The task has never ended. */
    NONE,
    READABLE,
    /** It can be read, but from a lagging worker. */
    LAGGING,
    /** It counts again if its worker returns. */
    SILENT,
    LOST;

    boolean isReadable() {
      return this == READABLE || this == LAGGING;
    }
  }

  /** What the caller waits for. */
  public enum Goal {
    NOTHING,
    ENDED_ONCE,
    READABLE
  }

  /** Where its next run stands. */
  enum State {
    /** None is planned. */
    IDLE,
    /** It is about to be looked at. */
    OPEN,
    /** It waits for an input. */
    BLOCKED,
    /** It waits in a worker's {@link Backlog}. */
    WAITING,
    /** It waits for a worker, or for the budget of hedges. */
    PARKED,
    /** It waits for the caller. */
    HELD
  }

  final T subject;
  final StageNode<T> stage;
  final int part;
  final List<Batch<T>> runs = new ArrayList<>(0);
  Output output = Output.NONE;
  Goal goal = Goal.NOTHING;
  State state = State.IDLE;

  /** The last batch that was known to wait for its output, which cannot be read. */
  @Nullable Batch<T> awaitedBy;

  /** Zero until the task is first placed. */
  long work;

  /** The backlog that waits with this blocked task, since its tasks have the same senders. */
  @Nullable Backlog<T> stalls;

  List<WorkerId> candidates = List.of();
  long candidatesVersion = -1;
  private @Nullable Set<TaskNode<T>> waiters;

  TaskNode(T subject, StageNode<T> stage, int part) {
    this.subject = subject;
    this.stage = stage;
    this.part = part;
  }

  /** Only tasks of the same part of a stage can be sent in one message. */
  public int part() {
    return part;
  }

  /** Blocked tasks that read this one's output, but not all of its stage's. */
  Set<TaskNode<T>> waiters() {
    if (waiters == null) {
      waiters = new LinkedHashSet<>();
    }
    return waiters;
  }

  boolean hasWaiters() {
    return waiters != null && !waiters.isEmpty();
  }

  double time() {
    return stage.timeOf((double) work);
  }

  /** Whether a run is under way that can be expected to end. */
  boolean isCovered() {
    return !runs.isEmpty() && !runs.stream().allMatch(Batch::isStuck);
  }

  /** Whether a further run would repeat work that may yet be had from another. */
  boolean wouldBeHedge() {
    return !runs.isEmpty() || (output != Output.NONE && output != Output.LOST);
  }
}
