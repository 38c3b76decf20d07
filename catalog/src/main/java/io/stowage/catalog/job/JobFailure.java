package io.stowage.catalog.job;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** A job's error, as a value that can be stored and reported again. */
public record JobFailure(SqlState state, String message) {
  private static final int MAX_CHARS = 2000;

  public JobFailure {
    message = JobSubmission.prefix(message, MAX_CHARS);
  }

  public static JobFailure of(StowageException exception) {
    return new JobFailure(exception.state(), String.valueOf(exception.getMessage()));
  }

  public StowageException toException() {
    return new StowageException(state, message);
  }

  JobFailure abridgedTo(int chars) {
    return new JobFailure(state, JobSubmission.prefix(message, chars));
  }
}
