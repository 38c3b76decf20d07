package io.stowage.coordinator.session;

import io.stowage.sql.statement.SqlStatement;
import java.util.List;

/**
 * Decides whether the statements of one message run as one transaction, as they do in PostgreSQL.
 *
 * <p>They do not if one of them has a job key, or cannot be rolled back. Nor do they if only the
 * last one writes, since that is atomic anyway and a transaction would only cost time.
 */
final class ImplicitTransactionRule {
  private ImplicitTransactionRule() {}

  static boolean endsTransaction(SqlStatement statement) {
    return statement instanceof SqlStatement.Commit || statement instanceof SqlStatement.Rollback;
  }

  /** Looks at the statements up to the first COMMIT or ROLLBACK. */
  static boolean appliesTo(List<SqlStatement> statements) {
    boolean hasWritten = false;
    boolean goesOn = false;
    for (SqlStatement statement : statements) {
      goesOn |= hasWritten && !(statement instanceof SqlStatement.Commit);
      if (endsTransaction(statement)) {
        break;
      }
      if (setsKey(statement)
          || (statement.changes().isEmpty()
              && TransactionChanges.describeChange(statement).isPresent())) {
        return false;
      }
      hasWritten |= !statement.changes().isEmpty();
    }
    return goesOn;
  }

  private static boolean setsKey(SqlStatement statement) {
    return statement instanceof SqlStatement.SetSetting set
        && set.name().equals(SettingDefinition.JOB_KEY.name());
  }
}
