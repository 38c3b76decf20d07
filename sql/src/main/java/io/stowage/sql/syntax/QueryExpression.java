package io.stowage.sql.syntax;

import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;

/** A query with the clauses that any kind of query can have. */
public record QueryExpression(
    List<WithQuery> with,
    QueryBody body,
    List<OrderByItem> orderBy,
    Optional<ExpressionSyntax> limit,
    Optional<ExpressionSyntax> offset)
    implements QueryBody {

  /**
   * One query of a WITH clause, with new names for its first columns.
   *
   * @param recursive the word RECURSIVE, if the clause has it
   * @param isReadOnce whether the text is known to name it in just one place
   */
  public record WithQuery(
      SqlToken name,
      List<SqlToken> columns,
      QueryExpression query,
      Optional<SqlToken> recursive,
      boolean isReadOnce) {}

  public static QueryExpression of(QueryBody body) {
    return new QueryExpression(List.of(), body, List.of(), Optional.empty(), Optional.empty());
  }

  /** Whether there is nothing but the body. */
  public boolean isBare() {
    return with.isEmpty() && orderBy.isEmpty() && limit.isEmpty() && offset.isEmpty();
  }

  @Override
  public SqlToken token() {
    return body.token();
  }
}
