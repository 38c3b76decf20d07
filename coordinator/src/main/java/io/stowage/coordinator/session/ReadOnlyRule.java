package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;

/** Decides what a READ ONLY transaction may run. As in PostgreSQL, that includes COPY to a file. */
final class ReadOnlyRule {
  private ReadOnlyRule() {}

  /** The statement's names must have been resolved. */
  static void requireAllowed(SqlStatement statement) {
    if (!allows(statement)) {
      throw new StowageException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction"
              .formatted(CommandTag.of(statement, 0).command().replace(" 0", "")));
    }
  }

  static boolean allows(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Explain explain -> !explain.analyze() || allows(explain.statement());
      case SqlStatement.Insert _,
          SqlStatement.ChangeRows _,
          SqlStatement.CopyIn _,
          SqlStatement.CopyFromFiles _ ->
          statement.changes().stream().allMatch(ObjectNames::isTemporary);
      case SqlStatement.Administer administer ->
          administer.decree() instanceof AccessCommand.CancelJob;
      case SqlStatement.WriteToIceberg _ -> false;
      default -> statement.changes().isEmpty();
    };
  }
}
