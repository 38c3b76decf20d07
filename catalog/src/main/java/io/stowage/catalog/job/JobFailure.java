package io.stowage.catalog.job;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** A job's error, as a value that can be stored and reported again. */
public record JobFailure(SqlState state, String message) {
  private static final int MAX_CHARS = 2000;
  public static final String IN_DOUBT =
      "the job has ended, but its output may exist; before you send it under a new key, look for its file, its folder's _SUCCESS or its Iceberg snapshot.";

  /** What a keyed transaction ends with if it was rolled back through no fault of its own. */
  public static final JobFailure LOST_TRANSACTION =
      new JobFailure(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "this sending of the transaction was rolled back, because its client left, its coordinator was declared dead or a later sending took its key; send it again under the same key");

  /** Likewise, while that later sending is still open. */
  public static final JobFailure TAKEN_OVER =
      new JobFailure(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "this sending of the transaction was rolled back, because a later sending took its key and is still open; leave it to that one, or send it again under the same key");

  public JobFailure {
    message = JobSubmission.prefix(message, MAX_CHARS);
  }

  public static JobFailure of(StowageException exception) {
    return new JobFailure(exception.state(), String.valueOf(exception.getMessage()));
  }

  /** What this failure means for a job that may have published outside the cluster before it. */
  public JobFailure withOutputInDoubt() {
    return new JobFailure(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "%s It ended with %s: %s".formatted(IN_DOUBT, state.code(), message));
  }

  public StowageException toException() {
    return new StowageException(state, message);
  }

  public JobFailure abridgedTo(int chars) {
    return new JobFailure(state, JobSubmission.prefix(message, chars));
  }
}
