package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A transaction block, which drivers open as a matter of course. Each statement in it is published
 * on its own, so all that it must do is refuse to pretend that a write was undone.
 */
final class TransactionBlock {
  private boolean open;
  private Optional<String> written = Optional.empty();

  boolean isOpen() {
    return open;
  }

  void begin() {
    open = true;
  }

  /** Runs a statement, which counts as having written unless it is known to have failed. */
  <T> T run(SqlStatement statement, Supplier<T> work) {
    try {
      T result = work.get();
      if (!(result instanceof StatementReply.CopyIn)) {
        note(statement);
      }
      return result;
    } catch (StowageException e) {
      if (e.state() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        note(statement);
      }
      throw e;
    }
  }

  void commit() {
    open = false;
    written = Optional.empty();
  }

  void rollBack() {
    Optional<String> change = written;
    commit();
    if (change.isPresent()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "ROLLBACK cannot undo %s: every statement is published when it returns"
              .formatted(change.get()));
    }
  }

  private void note(SqlStatement statement) {
    if (open) {
      written = written.or(() -> changeBy(statement));
    }
  }

  private static Optional<String> changeBy(SqlStatement statement) {
    return statement instanceof SqlStatement.Administer
        ? Optional.of(CommandTag.of(statement, 0).command())
        : statement.writes().map("the change to table \"%s\""::formatted);
  }
}
