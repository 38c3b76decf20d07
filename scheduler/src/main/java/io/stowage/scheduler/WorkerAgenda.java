package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import io.stowage.scheduler.Facts.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one worker has been sent and has yet to be sent, and when it is expected to be done. */
final class WorkerAgenda<T> {
  /** Batches that take up to this many times their expected time say nothing of their worker. */
  private static final double USUAL_LATENESS = 1.5;

  private static final double MOST_LATENESS = 8;

  /** Any batch may be this late, through a collection or another job's turn. */
  private static final long JITTER = Duration.ofMillis(250).toNanos();

  final WorkerId worker;
  final List<Batch<T>> batches = new ArrayList<>(2);
  final List<Backlog<T>> backlogs = new ArrayList<>(1);
  boolean isSilent;

  /** When it is next looked at, if {@link #hasReview}. */
  long reviewAt;

  boolean hasReview;

  /** The batch from which tasks were last recalled for this worker, and whether that goes on. */
  @Nullable Batch<T> helped;

  boolean isRecalling;
  Condition condition;
  long conditionAt;

  private final Paces paces;
  private boolean hasStarted;

  /** Since when it has been at its oldest batch. */
  private long servingSince;

  /** How many times their expected time its recent batches took. */
  private double lateness = 1;

  WorkerAgenda(WorkerId worker, Condition condition, Paces paces, long now) {
    this.paces = paces;
    paces.add(condition);
    this.worker = worker;
    this.condition = condition;
    this.conditionAt = now;
  }

  int cores() {
    return condition.cores();
  }

  double pace() {
    return paces.of(condition);
  }

  void update(Condition latest, long now) {
    paces.remove(condition);
    paces.add(latest);
    condition = latest;
    conditionAt = now;
  }

  /** Whether the attempt has given it anything yet. */
  boolean isInvolved() {
    return hasStarted || !isIdle();
  }

  boolean mayHelp() {
    return !isSilent
        && !condition.isLagging()
        && (batches.isEmpty() || !batches.getFirst().isStalled());
  }

  /** The attempt's own part of {@link Facts.Observation#turns}. */
  double turns() {
    return batches.stream().mapToDouble(it -> Math.min(1, (double) it.size() / cores())).sum();
  }

  boolean isIdle() {
    return batches.isEmpty() && !hasUnsentTasks();
  }

  boolean hasUnsentTasks() {
    for (Backlog<T> backlog : backlogs) {
      if (!backlog.tasks.isEmpty()) {
        return true;
      }
    }
    return false;
  }

  Optional<Backlog<T>> findBacklog(TaskNode<T> task) {
    for (Backlog<T> backlog : backlogs) {
      if (backlog.stage == task.stage && backlog.part == task.part) {
        return Optional.of(backlog);
      }
    }
    return Optional.empty();
  }

  Backlog<T> backlogOf(TaskNode<T> task) {
    return findBacklog(task)
        .orElseGet(
            () -> {
              backlogs.add(new Backlog<>(this, task.stage, task.part));
              return backlogs.getLast();
            });
  }

  void started(Batch<T> batch) {
    if (batches.isEmpty()) {
      servingSince = batch.startedAt;
    }
    batches.add(batch);
    hasStarted = true;
  }

  /** Returns the time that the batch has taken of this worker. */
  long ended(Batch<T> batch, boolean hasSucceeded, long now) {
    boolean wasOldest = batches.getFirst() == batch;
    batches.remove(batch);
    if (!hasSucceeded && !wasOldest) {
      return 0;
    }
    long taken = now - Math.max(servingSince, batch.startedAt);
    servingSince = now;
    if (hasSucceeded && batch.work > 0) {
      double typical = (double) taken * pace();
      if (batch.stage.isMeasured()) {
        lateness = (lateness + latenessOf(typical, batch.time())) / 2;
      }
      batch.stage.measure((double) batch.work, typical * Math.min(batch.size(), cores()));
    }
    return taken;
  }

  private static double latenessOf(double taken, double expected) {
    return Math.clamp((taken - JITTER) / (1 + expected), 1, MOST_LATENESS);
  }

  /** After a silence, which says nothing of how long tasks take. */
  void resume(long now) {
    servingSince = now;
    batches.forEach(batch -> batch.skipTo(now));
  }

  /** How long it is expected to need from when it began its oldest batch until this one ends. */
  double plannedTimeThrough(Batch<T> last) {
    double time = 0;
    for (Batch<T> batch : batches) {
      time += batch.time();
      if (batch == last) {
        break;
      }
    }
    return time / pace();
  }

  long served(long now) {
    return now - servingSince;
  }

  boolean isOverdue(long now) {
    return !batches.isEmpty()
        && (double) served(now) > USUAL_LATENESS * plannedTimeThrough(batches.getFirst());
  }

  /**
   * How long it is expected to need for all that it has, and for so much more work. What is overdue
   * is expected to be as late again.
   */
  double timeLeftWith(double more, long now) {
    double late = lateness;
    double sent = 0;
    if (!batches.isEmpty()) {
      double oldest = plannedTimeThrough(batches.getFirst());
      double served = (double) served(now);
      if (batches.getFirst().stage.isMeasured()) {
        late = Math.max(late, latenessOf(served, oldest));
      }
      double slowdown = late > USUAL_LATENESS ? late : 1;
      sent =
          Math.max(oldest * slowdown - served, Math.max(0, served - oldest - JITTER))
              + (plannedTimeThrough(batches.getLast()) - oldest) * slowdown;
    }
    double unsent = more;
    double oneTask = 0;
    for (Backlog<T> backlog : backlogs) {
      if (!backlog.isStalled && !backlog.tasks.isEmpty()) {
        unsent += backlog.time();
        oneTask = Math.max(oneTask, backlog.tasks.getLast().time());
      }
    }
    return sent
        + Math.max(unsent / cores(), more < 0 ? 0 : oneTask)
            / pace()
            * (late > USUAL_LATENESS ? late : 1);
  }

  /** How long a typical worker would need for the tasks that wait for this one, and one more. */
  double typicalTimeOfBacklogs() {
    double time = 0;
    for (Backlog<T> backlog : backlogs) {
      time +=
          backlog.tasks.isEmpty() ? 0 : backlog.time() / cores() + backlog.tasks.getLast().time();
    }
    return time / paces.mean();
  }

  /** When, from now, it would end a task that it has, or gets with {@code more} work. */
  double timeToEnd(TaskNode<T> task, double more, long now) {
    return Math.max(timeLeftWith(more, now), task.time() / pace());
  }
}
