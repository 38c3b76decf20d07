package io.stowage.coordinator.taskplanning;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** An attempt cannot continue with the workers that are available. A later attempt may succeed. */
public final class WorkersUnavailableException extends StowageException {
  private static final long serialVersionUID = 1;

  public WorkersUnavailableException(SqlState state, String message) {
    super(state, message);
  }

  public static WorkersUnavailableException noWorker() {
    return new WorkersUnavailableException(
        SqlState.INSUFFICIENT_RESOURCES,
        "no worker that holds the job's data can be reached; try again when one is up");
  }
}
