package io.stowage.coordinator.systemtables;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** Rows of the audit have moved to a table that the statement's snapshot does not have yet. */
public final class AuditArchivedException extends StowageException {
  private static final long serialVersionUID = 1;

  AuditArchivedException() {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "the audit was first archived while the statement was planned; send it again");
  }
}
