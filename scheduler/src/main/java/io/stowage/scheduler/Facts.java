package io.stowage.scheduler;

import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Optional;

/**
 * What a {@link Scheduler} asks about tasks and workers. No answer may block.
 *
 * @param <T> the caller's description of a task
 */
public interface Facts<T> {
  /**
   * Outputs of an earlier stage that a task reads.
   *
   * @param positions empty if it reads them all
   * @param mayBeAwaited whether the task can start while some lie on a silent worker, and be told
   *     of their new place
   */
  record Input<T>(StageNode<T> stage, Optional<List<Integer>> positions, boolean mayBeAwaited) {}

  /**
   * How a worker is doing.
   *
   * @param speed where 1 is the typical worker's
   * @param queue the unfinished tasks of all jobs, for each core
   */
  record Condition(int cores, double speed, double queue, boolean isLagging) {}

  /** What a worker's heartbeats say of a batch. */
  enum Activity {
    /** It may be waiting for its input or the network, as a second run would. */
    WAITING,
    /** It computes on a worker of normal speed, so if it is late, it is probably large. */
    COMPUTING,
    UNEXPLAINED
  }

  /**
   * How a batch is doing.
   *
   * @param diskWait the sum since the batch began
   * @param turns how many messages, of any job, now take turns at each of its worker's cores
   */
  record Observation(Activity activity, boolean isStalled, long diskWait, double turns) {}

  List<Input<T>> inputsOf(T task);

  /** A guess at how long it takes one core. The stage's first answers correct it. */
  long workOf(T task);

  /** Where a task whose inputs can be read runs, unless another worker would end it sooner. */
  Optional<WorkerId> homeOf(T task);

  /** A few workers that take tasks, are not running this one, and could start it at once. */
  List<WorkerId> candidatesOf(T task);

  /** Whether only a fault or a hedge may take the task from its home. */
  boolean isPinned(T task);

  /** Whether the tasks of one message share work, which each further message would repeat. */
  boolean sharesWork(T task);

  /** Whether such a further message may be sent. If so, its bytes have now been set aside. */
  boolean tryPayForMessage(T task);

  /** Whether a message with {@code other}, of the same part, has all that the task would share. */
  default boolean ridesWith(T task, T other) {
    return true;
  }

  /**
   * Whether the task uses the network, and this worker's link is broken or cannot spare a repeat.
   */
  boolean isLimitedByLink(T task, WorkerId worker);

  /** Whether it loses little if the task's input, once fetched, is fetched again by this worker. */
  default boolean isCheapToRefetch(T task, WorkerId helper) {
    return true;
  }

  /** Whether a second run could stand in for one that may yet deliver. */
  boolean mayHedge(T task);

  Condition conditionOf(WorkerId worker);

  Observation observe(Batch<T> batch);
}
