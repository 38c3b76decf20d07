package io.stowage.model.error;

import org.jspecify.annotations.Nullable;

/** A failure with a message fit to show to a user. */
public class StowageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final SqlState state;

  public StowageException(SqlState state, String message) {
    this(state, message, null);
  }

  public StowageException(SqlState state, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.state = state;
  }

  public SqlState state() {
    return state;
  }
}
