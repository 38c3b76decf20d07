package io.stowage.coordinator.tiling;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** An attempt cannot continue with the workers that are available. A later attempt may succeed. */
public final class Unavailable extends StowageException {
  private static final long serialVersionUID = 1;

  public Unavailable(SqlState state, String message) {
    super(state, message);
  }

  public static Unavailable noWorker() {
    return new Unavailable(
        SqlState.INSUFFICIENT_RESOURCES,
        "no worker that holds the job's data can be reached; try again when one is up");
  }
}
