package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * A connection was given up because nothing came through it. Unlike a refusal or a reset, this says
 * little about the peer: a congested link has the same effect.
 */
public final class StalledConnectionException extends StowageException {
  private static final long serialVersionUID = 1;

  private final boolean established;

  StalledConnectionException(boolean established) {
    super(
        SqlState.CONNECTION_FAILURE,
        established ? "it has fallen silent" : "connecting to it timed out");
    this.established = established;
  }

  /** Whether the peer may have received the call. */
  public boolean wasEstablished() {
    return established;
  }
}
