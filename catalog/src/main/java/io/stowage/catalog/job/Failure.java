package io.stowage.catalog.job;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** An error, as a value that can be stored and told again. */
public record Failure(SqlState state, String message) {
  private static final int MAX_CHARS = 2000;

  public Failure {
    if (message.length() > MAX_CHARS) {
      message = message.substring(0, message.offsetByCodePoints(MAX_CHARS, -1));
    }
  }

  public static Failure of(StowageException exception) {
    return new Failure(exception.state(), String.valueOf(exception.getMessage()));
  }

  public StowageException toException() {
    return new StowageException(state, message);
  }
}
