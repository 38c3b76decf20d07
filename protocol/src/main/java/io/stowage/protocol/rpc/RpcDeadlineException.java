package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;

/** A call's time ran out. The peer may or may not have acted. */
public final class RpcDeadlineException extends StowageException {
  private static final long serialVersionUID = 1;

  public RpcDeadlineException(Duration deadline) {
    this("%d ms have passed".formatted(deadline.toMillis()));
  }

  RpcDeadlineException(String message) {
    super(SqlState.CONNECTION_FAILURE, message);
  }
}
