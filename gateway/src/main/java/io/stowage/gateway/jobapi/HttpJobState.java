package io.stowage.gateway.jobapi;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.model.error.StowageException;

/** How far a statement that was submitted over HTTP has come. */
sealed interface HttpJobState {
  /** It is queued or running. */
  record Running() implements HttpJobState {}

  /** Every stage has succeeded, and rows wait to be fetched. */
  record Ready(ResultRowStream rows) implements HttpJobState {}

  /** Whatever it wrote is published, and all its rows have been fetched. */
  record Done(CommandTag tag) implements HttpJobState {}

  /**
   * It has ended in an error, whose SQLSTATE says whether it may have been published all the same.
   */
  record Failed(StowageException error) implements HttpJobState {}
}
