package io.stowage.coordinator.lifecycle;

import io.stowage.catalog.job.JobRecord;
import io.stowage.coordinator.reply.ResultRowStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** How an attempt ended. */
sealed interface AttemptOutcome {
  /** This coordinator will make no further attempt. */
  sealed interface Final extends AttemptOutcome {}

  /**
   * The catalog has recorded the job's outcome, or another coordinator will record it.
   *
   * @param rows the rows that the client gets if the job succeeded
   */
  record Recorded(JobRecord job, Optional<ResultRowStream> rows) implements Final {
    Recorded(JobRecord job) {
      this(job, Optional.empty());
    }
  }

  /**
   * Every stage has succeeded. The job ends when its rows have been read.
   *
   * @param rows to be called once. It may read rows ahead.
   */
  record Delivering(Supplier<ResultRowStream> rows) implements Final {}

  /** A query of system tables reads ordinary ones too, whose files must be pinned. */
  record NeedsPins() implements Final {}

  /** These tables changed between planning and Begin. */
  record StalePlan(List<String> tables) implements AttemptOutcome {}

  /** Another job changed the target first. */
  record WriteConflict(String reason) implements AttemptOutcome {}

  /** The job has had to wait, or is large and must, and is then planned afresh. */
  record Requeued() implements AttemptOutcome {}
}
