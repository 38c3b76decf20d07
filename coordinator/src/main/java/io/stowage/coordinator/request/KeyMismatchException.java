package io.stowage.coordinator.request;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * A key was sent with other work than that of its job. Nothing has run, and the key is as it was.
 */
public final class KeyMismatchException extends StowageException {
  /** Ends the reason if, and only if, the contexts differ. */
  public static final String OTHER_CONTEXT =
      "a different time zone, search path or temporary table, or different rows in a COPY";

  private static final long serialVersionUID = 1;

  public KeyMismatchException(String key, long job, String difference) {
    super(
        SqlState.INVALID_PARAMETER_VALUE,
        "job key \"%s\" belongs to job %d, which has %s; choose another key"
            .formatted(key, job, difference));
  }
}
