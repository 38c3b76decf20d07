package io.stowage.acceptance.fuzz.testbed;

import io.stowage.model.table.WorkerId;

/**
 * The loss of a worker in the middle of a job.
 *
 * @param message how many of the job's messages are sent first
 */
public record Crash(WorkerId worker, int message, Kind kind) {
  /** What becomes of the worker, and what the job is told. */
  public enum Kind {
    DIES_UNNOTICED,
    DIES,
    RESTARTS
  }
}
