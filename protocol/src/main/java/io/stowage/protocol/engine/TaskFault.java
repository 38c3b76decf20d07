package io.stowage.protocol.engine;

import io.stowage.model.error.SqlState;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;

/** Why a task failed, which tells the job runner what to try next. */
public sealed interface TaskFault {
  /**
   * The task's own worker, or one that it fetched from, did not answer or has lost its task
   * outputs.
   */
  record WorkerLost(WorkerId worker) implements TaskFault {}

  /** The task's worker lacks a file, or found it damaged. */
  record BadReplica(FileId file, String reason) implements TaskFault {}

  /**
   * The worker cannot run the task now, for example because its disk is full or no other worker
   * accepted a second replica.
   */
  record Declined(SqlState state, String reason) implements TaskFault {}

  /** A worker that is otherwise well has dropped an output that had been read, to make room. */
  record OutputDropped(WorkerId holder, int task) implements TaskFault {}

  /** The task had not started, and was given up on request so that another worker can run it. */
  record Surrendered() implements TaskFault {}

  /** The job itself is at fault, as with a division by zero: no other worker would do better. */
  record JobError(SqlState state, String message) implements TaskFault {}
}
