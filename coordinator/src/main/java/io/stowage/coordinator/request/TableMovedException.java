package io.stowage.coordinator.request;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** A refusal, which leaves the job's key free for the statement with its names resolved anew. */
public final class TableMovedException extends StowageException {
  private static final long serialVersionUID = 1;

  TableMovedException(String name, StowageException missing) {
    super(
        SqlState.INSUFFICIENT_RESOURCES,
        "\"%s\" has moved within the search path since the statement was sent; send it again"
            .formatted(name),
        missing);
  }
}
