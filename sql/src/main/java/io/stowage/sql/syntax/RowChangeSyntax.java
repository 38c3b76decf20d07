package io.stowage.sql.syntax;

import io.stowage.model.access.Privilege;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;

/**
 * A DELETE, UPDATE or MERGE as it was written. All three join the target to a source, and apply to
 * each joined row the first clause that fits. A DELETE or UPDATE has one clause, for matched rows.
 *
 * @param target the name by which expressions refer to the target
 * @param source what follows USING or FROM
 * @param condition what follows WHERE or ON
 */
public record RowChangeSyntax(
    Verb verb,
    List<QueryExpression.WithQuery> with,
    SqlToken target,
    boolean targetIsAlias,
    Optional<FromClauseItem> source,
    Optional<ExpressionSyntax> condition,
    List<WhenClause> clauses,
    Optional<Upsert> upsert) {
  /**
   * What an INSERT with ON CONFLICT has in place of a source and a condition. A row matches the one
   * that it conflicts with.
   *
   * @param query absent for DEFAULT VALUES
   * @param keys with {@code predicate}, or else {@code constraint}, say which conflicts are meant
   */
  public record Upsert(
      List<SqlToken> columns,
      Optional<QueryExpression> query,
      List<ExpressionSyntax> keys,
      Optional<ExpressionSyntax> predicate,
      Optional<SqlToken> constraint) {}

  /** Which statement it is. */
  public enum Verb {
    DELETE,
    UPDATE,
    MERGE,
    INSERT
  }

  /** What a clause does with a row. */
  public enum Action {
    DELETE,
    UPDATE,
    INSERT,
    NOTHING
  }

  /**
   * WHEN [NOT] MATCHED [AND condition] THEN action.
   *
   * @param assignments of an UPDATE. An INSERT has one, or none for DEFAULT VALUES.
   */
  public record WhenClause(
      boolean matched,
      Optional<ExpressionSyntax> condition,
      Action action,
      List<SetClause> assignments) {}

  /**
   * Gives values to columns.
   *
   * @param columns none for an INSERT into the table's first ones
   * @param isRow whether {@code value} must be a row or a subquery, with a field for each column
   */
  public record SetClause(List<SqlToken> columns, boolean isRow, ExpressionSyntax value) {}

  public boolean has(Action action) {
    return clauses.stream().anyMatch(clause -> clause.action() == action);
  }

  public boolean deletesRows() {
    return has(Action.DELETE) || has(Action.UPDATE);
  }

  public boolean writesRows() {
    return has(Action.INSERT) || has(Action.UPDATE);
  }

  /** The privileges that its actions require on the target. */
  public List<Privilege> privileges() {
    return clauses.stream()
        .map(WhenClause::action)
        .filter(action -> action != Action.NOTHING)
        .distinct()
        .map(action -> Privilege.valueOf(action.name()))
        .toList();
  }
}
