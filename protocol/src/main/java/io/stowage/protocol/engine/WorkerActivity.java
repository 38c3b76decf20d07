package io.stowage.protocol.engine;

import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Optional;

/**
 * What a worker is doing, as its heartbeats say. It is shown to people, and tells which tasks hang.
 *
 * @param busyCores how many of its cores have a task at this moment
 * @param sentBytes all that its process has sent to other nodes since it started
 * @param stages how far it has come with the task batches that it has started and not yet answered
 * @param process a number that is new whenever the worker restarts, or zero if it is not known
 * @param spareDiskBytes its free space, and what its temporary files take
 * @param diskCapacity the size of its disks
 * @param diskError why a disk that it uses takes no writes
 */
public record WorkerActivity(
    int busyCores,
    long sentBytes,
    List<StageProgress> stages,
    long process,
    long spareDiskBytes,
    long diskCapacity,
    Optional<String> diskError) {
  public static final WorkerActivity NONE = new WorkerActivity(0, 0, List.of(), 0);

  public WorkerActivity {
    stages = List.copyOf(stages);
  }

  /** For a worker whose disks are not known to be short of room. */
  public WorkerActivity(int busyCores, long sentBytes, List<StageProgress> stages, long process) {
    this(busyCores, sentBytes, stages, process, Long.MAX_VALUE, Long.MAX_VALUE, Optional.empty());
  }

  /**
   * The progress of one worker's tasks of a stage.
   *
   * @param stalled whether those that hold a core have not used it since the last heartbeat, or
   *     whether such tasks hold all the worker's cores
   * @param diskWaitMillis the sum of their waits for the disks, each counted once it has ended
   * @param fetchingTasks those whose input has not yet arrived
   * @param awaitedSenders a few workers that have owed them rows for a while, the longest first
   */
  public record StageProgress(
      long attempt,
      int stage,
      int computedTasks,
      long scannedRows,
      boolean stalled,
      long diskWaitMillis,
      int fetchingTasks,
      List<WorkerId> awaitedSenders) {}
}
