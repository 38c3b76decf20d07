package io.stowage.coordinator.request;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;

/**
 * A key was sent with other work than that of its job. Nothing has run, and the key is as it was.
 */
public final class KeyMismatchException extends StowageException {
  /** The routine by which a client knows that only the work differs, and not its context. */
  public static final String SAME_CONTEXT_ROUTINE = "CompareKeyedWork";

  /** The reason that is given if the contexts differ. */
  public static final String OTHER_CONTEXT =
      "a different time zone, search path, role or temporary table, or different rows in a COPY";

  private static final long serialVersionUID = 1;

  private final long job;
  private final boolean hasSameContext;

  public KeyMismatchException(String key, long job, List<String> differences) {
    super(
        SqlState.INVALID_PARAMETER_VALUE,
        "job key \"%s\" belongs to job %d, which has %s; if this is other work, choose another key"
            .formatted(key, job, String.join(", and ", differences)));
    this.job = job;
    this.hasSameContext = !differences.contains(OTHER_CONTEXT);
  }

  public long job() {
    return job;
  }

  public boolean hasSameContext() {
    return hasSameContext;
  }
}
