package io.stowage.acceptance.fuzz.testbed;

import io.stowage.model.table.WorkerId;

/**
 * The crash of a worker in the middle of a job.
 *
 * @param message how many messages the job sends to workers before the crash
 */
public record InjectedWorkerCrash(WorkerId worker, int message, Kind kind) {
  /** What becomes of the worker, and what the job is told. */
  public enum Kind {
    DIES_UNNOTICED,
    DIES,
    RESTARTS
  }
}
