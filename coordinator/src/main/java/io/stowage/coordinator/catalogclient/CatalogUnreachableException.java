package io.stowage.coordinator.catalogclient;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** The catalog has stopped answering, so the job's outcome is unknown. */
public final class CatalogUnreachableException extends StowageException {
  private static final long serialVersionUID = 1;

  CatalogUnreachableException(SqlState state, String reason) {
    super(
        state,
        "the outcome is unknown, because %s; send the job again under its key".formatted(reason));
  }

  /** A store or an Iceberg catalog may have taken the job's output, and does not say. */
  public static CatalogUnreachableException ofPublishing(StowageException cause) {
    return new CatalogUnreachableException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN, String.valueOf(cause.getMessage()));
  }

  public static CatalogUnreachableException ofShutdown() {
    return new CatalogUnreachableException(
        SqlState.ADMIN_SHUTDOWN, "the coordinator is shutting down");
  }
}
