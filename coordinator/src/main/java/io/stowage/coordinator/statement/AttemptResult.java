package io.stowage.coordinator.statement;

import io.stowage.catalog.job.TableChange;
import java.util.Optional;

/**
 * The result of a successful attempt: a change to publish, rows for the client, both or neither.
 */
public record AttemptResult(Optional<TableChange> change, StatementRows answer) {
  static final AttemptResult NOTHING = new AttemptResult(Optional.empty(), StatementRows.NONE);

  static AttemptResult of(TableChange change) {
    return new AttemptResult(Optional.of(change), StatementRows.NONE);
  }

  static AttemptResult of(StatementRows answer) {
    return new AttemptResult(Optional.empty(), answer);
  }
}
