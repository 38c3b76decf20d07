package io.stowage.coordinator.session;

import io.stowage.sql.statement.ConnectionCommand;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;

/**
 * Decides whether the statements of one message need a workspace to be one transaction, as they are
 * in PostgreSQL. They do not if only the last one writes, since that is atomic anyway.
 */
final class ImplicitTransactionRule {
  private ImplicitTransactionRule() {}

  static boolean endsTransaction(SqlStatement statement) {
    return statement instanceof SqlStatement.Commit || statement instanceof SqlStatement.Rollback;
  }

  /** The statements up to the first COMMIT or ROLLBACK, with that. */
  static List<SqlStatement> firstTransaction(List<SqlStatement> statements) {
    for (int i = 0; i < statements.size(); i++) {
      if (endsTransaction(statements.get(i))) {
        return statements.subList(0, i + 1);
      }
    }
    return statements;
  }

  /**
   * Under a key, a query before the write or before another query needs one too. It would take the
   * key for itself, or, if the key is set after it, could fail in a repeat without the key being
   * asked.
   */
  static boolean appliesTo(List<SqlStatement> transaction, boolean hasKey) {
    boolean isKeyed = hasKey || firstKeyOf(transaction).isPresent();
    boolean hasWritten = false;
    boolean hasKeyedQuery = false;
    boolean hasBegun = false;
    for (SqlStatement statement : transaction) {
      if (hasWritten && !(statement instanceof SqlStatement.Commit)) {
        return true;
      }
      if (statement.isCompound() || (transaction.size() > 1 && needsTransaction(statement))) {
        return true;
      }
      hasWritten |= mayWrite(statement);
      hasBegun |= statement instanceof SqlStatement.Begin;
      hasKeyedQuery |= isKeyed && !hasWritten && isQuery(statement);
    }
    return hasKeyedQuery
        && (hasWritten
            || hasBegun
            || transaction.stream()
                    .filter(ImplicitTransactionRule::isQuery)
                    .filter(ClientSession::isWork)
                    .count()
                > 1);
  }

  /** A cursor without HOLD may be declared wherever other statements share its message. */
  private static boolean needsTransaction(SqlStatement statement) {
    return statement
            instanceof SqlStatement.OnConnection(String _, ConnectionCommand.Declare declare)
        && !declare.withHold();
  }

  static Optional<String> firstKeyOf(List<SqlStatement> statements) {
    return statements.stream().flatMap(statement -> keySetBy(statement).stream()).findFirst();
  }

  /** Only the gateway knows what an EXECUTE names. */
  static boolean mayWrite(SqlStatement statement) {
    return !statement.changes().isEmpty()
        || TransactionChanges.describeChange(statement).isPresent()
        || statement instanceof SqlStatement.OnConnection(String _, ConnectionCommand.Execute _);
  }

  static boolean isQuery(SqlStatement statement) {
    return statement instanceof SqlStatement.Planned
        || statement instanceof SqlStatement.Explain
        || statement instanceof SqlStatement.OnConnection(String _, ConnectionCommand.Declare _);
  }

  static Optional<String> keySetBy(SqlStatement statement) {
    return statement instanceof SqlStatement.SetSetting set
            && set.name().equals(SettingDefinition.JOB_KEY.name())
        ? Optional.of(set.value()).filter(key -> !key.isEmpty())
        : Optional.empty();
  }
}
