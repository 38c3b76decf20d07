package io.stowage.coordinator.job;

import io.stowage.catalog.job.Job;
import io.stowage.coordinator.reply.RowStream;
import java.util.List;
import java.util.Optional;

/** How an attempt ended. */
sealed interface Step {
  /** This coordinator will make no further attempt. */
  sealed interface Last extends Step {}

  /**
   * The catalog has recorded the job's outcome, or another coordinator will record it.
   *
   * @param rows the rows that the client gets if the job succeeded
   */
  record Settled(Job job, Optional<RowStream> rows) implements Last {
    Settled(Job job) {
      this(job, Optional.empty());
    }
  }

  /** Every stage has succeeded. The job ends when its rows have been read. */
  record Delivering(RowStream rows) implements Last {}

  /** These tables changed between planning and Begin. */
  record Stale(List<String> tables) implements Step {}

  /** Another job changed the target first. */
  record Overtaken(String reason) implements Step {}

  /** Workers died while running the job, so it must wait for its turn to run in isolation. */
  record Suspected() implements Step {}
}
