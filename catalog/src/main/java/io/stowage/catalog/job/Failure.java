package io.stowage.catalog.job;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** A job's error, as a value that can be stored and reported again. */
public record Failure(SqlState state, String message) {
  private static final int MAX_CHARS = 2000;

  public Failure {
    message = Submission.prefix(message, MAX_CHARS);
  }

  public static Failure of(StowageException exception) {
    return new Failure(exception.state(), String.valueOf(exception.getMessage()));
  }

  public StowageException toException() {
    return new StowageException(state, message);
  }

  Failure abridgedTo(int chars) {
    return new Failure(state, Submission.prefix(message, chars));
  }
}
