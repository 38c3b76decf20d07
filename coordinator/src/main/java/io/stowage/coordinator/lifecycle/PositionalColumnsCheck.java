package io.stowage.coordinator.lifecycle;

import io.stowage.coordinator.statement.PlanningSnapshot;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps a job that fills columns by their positions from filling others when it is planned again.
 */
final class PositionalColumnsCheck {
  private List<Field> first = List.of();

  /** For each planning of the job. Columns may be renamed, and added or dropped at the end. */
  void check(SqlStatement statement, PlanningSnapshot snapshot) {
    Optional<Table> target =
        statement.fills().filter(_ -> isPositional(statement)).flatMap(snapshot.tables()::find);
    if (target.isEmpty()) {
      return;
    }
    List<Field> now = target.get().fields();
    if (first.isEmpty()) {
      first = now;
    }
    if (IntStream.range(0, Math.min(first.size(), now.size()))
        .anyMatch(i -> isAnother(now.get(i), i))) {
      throw new StowageException(
          SqlState.SERIALIZATION_FAILURE,
          "the columns of table \"%s\" were changed during this statement, so it stored nothing; list them, and send it again"
              .formatted(target.get().name()));
    }
  }

  /** A table that was made anew has the same ids, so a name that has moved counts too. */
  private boolean isAnother(Field now, int position) {
    Field then = first.get(position);
    return !now.name().equals(then.name())
        && (now.identityAt(position).id() != then.identityAt(position).id()
            || first.stream().anyMatch(other -> other.name().equals(now.name())));
  }

  private static boolean isPositional(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Explain explain -> isPositional(explain.statement());
      case SqlStatement.Insert insert -> insert.columns().isEmpty();
      case SqlStatement.ReplaceSubpartition replace ->
          replace.newRows().filter(PositionalColumnsCheck::isPositional).isPresent();
      case SqlStatement.ChangeRows change ->
          change.syntax().upsert().filter(upsert -> upsert.columns().isEmpty()).isPresent()
              || change.syntax().clauses().stream()
                  .flatMap(clause -> clause.assignments().stream())
                  .anyMatch(values -> values.columns().isEmpty());
      default -> false;
    };
  }
}
