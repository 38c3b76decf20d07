package io.stowage.coordinator.request;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** A query has succeeded under its key before, with too many rows to keep for a repeat. */
public final class RowsNotKeptException extends StowageException {
  /** The routine by which a client knows this error. */
  public static final String ROUTINE = "RepeatQueryWithoutRows";

  private static final long serialVersionUID = 1;

  RowsNotKeptException(long job) {
    super(
        SqlState.FEATURE_NOT_SUPPORTED,
        "job %d has run this query under the same key, and its rows were not kept, since they were too many, or a table has been erased or closed to you; send it under a new key"
            .formatted(job));
  }
}
