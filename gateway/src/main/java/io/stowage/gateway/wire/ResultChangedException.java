package io.stowage.gateway.wire;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * A prepared statement's result no longer has the names and types that its client was told, and
 * would be misread.
 */
public final class ResultChangedException extends StowageException {
  /**
   * The routine name by which pgJDBC recognizes this error, and then prepares the statement again
   * by itself.
   */
  static final String ROUTINE = "RevalidateCachedQuery";

  public ResultChangedException() {
    super(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the columns of a prepared statement's result have changed; prepare it again");
  }
}
