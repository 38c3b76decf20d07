package io.stowage.protocol.engine;

import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Tells how busy the workers have recently been, with the work of all jobs, and which of them jobs
 * could not reach. Its methods never block.
 */
public interface ClusterLoad {
  /** For workers that report nothing, such as those of one process. */
  ClusterLoad UNKNOWN =
      new ClusterLoad() {
        @Override
        public boolean networkMayDelay(WorkerId worker) {
          return false;
        }

        @Override
        public boolean isComputing(WorkerId worker) {
          return true;
        }

        @Override
        public boolean isTransferring(WorkerId worker) {
          return false;
        }

        @Override
        public double tasksPerCore(WorkerId worker) {
          return 0;
        }

        @Override
        public WorkerActivity activity(WorkerId worker) {
          return WorkerActivity.NONE;
        }

        @Override
        public void reportUnreachable(WorkerId worker, long incarnation, long attempt) {}

        @Override
        public List<WorkerId> recentlyUnreachable(ToLongFunction<WorkerId> currentIncarnation) {
          return List.of();
        }
      };

  /** Whether a task on this worker may be late only because the network is busy. */
  boolean networkMayDelay(WorkerId worker);

  /** Whether it would take long to send this worker's bytes again, even if nothing else waits. */
  default boolean hasSlowLinks(WorkerId worker) {
    return networkMayDelay(worker);
  }

  /** Whether the worker is silent, but so far perhaps only because rows hold up its heartbeats. */
  default boolean mayOnlyBeCongested(WorkerId worker) {
    return false;
  }

  /** Whether slow links can spare so many bytes for a repeat that would only save time. */
  default boolean affordsRepeat(long bytes) {
    return false;
  }

  default void noteRepeat(long bytes) {}

  /** Whether a task had a core at the worker's latest heartbeat. True if there was none yet. */
  boolean isComputing(WorkerId worker);

  /** Whether a task was then waiting for its input, or for a copy of its output. */
  boolean isTransferring(WorkerId worker);

  /** The worker's unfinished tasks for each of its cores, averaged over some seconds. */
  double tasksPerCore(WorkerId worker);

  /** With how many tasks a further one would share its core, if it were sent now. */
  default double queueNow(WorkerId worker) {
    return tasksPerCore(worker);
  }

  /** Notes tasks that are sent to a worker, and returns what to run once they have ended. */
  default Runnable noteMessage(WorkerId worker, double tasksPerCore) {
    return () -> {};
  }

  /** What the worker was doing at its latest heartbeat. */
  WorkerActivity activity(WorkerId worker);

  /** Notes that an attempt has given up this incarnation of a worker. */
  void reportUnreachable(WorkerId worker, long incarnation, long attempt);

  /** The live workers that several attempts have recently given up, the worst first. */
  List<WorkerId> recentlyUnreachable(ToLongFunction<WorkerId> currentIncarnation);

  /**
   * As {@link #reportUnreachable}, for a worker that will be of use again as soon as it answers and
   * some links work.
   *
   * @param unreached for each caller, the workers that it could not reach
   */
  default void reportCutOff(
      WorkerId worker, long incarnation, long attempt, Map<WorkerId, List<WorkerId>> unreached) {
    reportUnreachable(worker, incarnation, attempt);
  }

  /**
   * Whether the worker has not been heard from for about a second, though it is not known to have
   * ended.
   */
  default boolean isSilent(WorkerId worker) {
    return false;
  }

  /** Whether the worker is to get no new tasks, or has stopped after it had said so. */
  default boolean isCordoned(WorkerId worker) {
    return false;
  }

  /**
   * How fast the worker has recently got through work and answered calls, where 1 is the cluster's
   * typical worker. It is positive, and 1 while nothing is known. A queue does not lower it; see
   * {@link #tasksPerCore}.
   */
  default double speed(WorkerId worker) {
    return 1;
  }

  /**
   * Whether the worker is silent, slow or avoided, so that nothing should wait for it if another
   * can do.
   */
  default boolean isLagging(WorkerId worker) {
    return isSilent(worker);
  }
}
