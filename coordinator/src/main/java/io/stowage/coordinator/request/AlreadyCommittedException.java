package io.stowage.coordinator.request;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * The job of a key has been committed, but has no reply for this statement. Sending it again gives
 * the same.
 */
public final class AlreadyCommittedException extends StowageException {
  /** The routine by which a client knows this error. */
  public static final String ROUTINE = "RepeatWithoutReply";

  private static final long serialVersionUID = 1;

  AlreadyCommittedException(long job, String difference) {
    super(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "job %d, which has this key, has been committed, so do not send its work under a new key. This sending publishes nothing, and %s"
            .formatted(job, difference));
  }
}
