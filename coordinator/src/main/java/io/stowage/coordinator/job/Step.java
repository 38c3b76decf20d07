package io.stowage.coordinator.job;

import io.stowage.catalog.job.Job;
import io.stowage.coordinator.reply.RowStream;
import java.util.List;
import java.util.Optional;

/** How an attempt ended. */
sealed interface Step {
  /** There will be no other attempt here. */
  sealed interface Last extends Step {}

  /**
   * The catalog has the job's outcome, or will have it from someone else.
   *
   * @param rows those that the client gets if the job is done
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

  /** Workers died under it, so the job must wait for its turn in isolation. */
  record Suspected() implements Step {}
}
