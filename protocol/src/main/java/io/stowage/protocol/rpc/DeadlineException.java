package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;

/** A call's time ran out. The peer may or may not have acted. */
public final class DeadlineException extends StowageException {
  private static final long serialVersionUID = 1;

  public DeadlineException(Duration deadline) {
    this("%d ms have passed".formatted(deadline.toMillis()));
  }

  DeadlineException(String message) {
    super(SqlState.CONNECTION_FAILURE, message);
  }
}
