package io.stowage.sql.syntax;

import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Optional;

/** What stands between a query's WITH and its ORDER BY. */
public sealed interface QueryBody
    permits QueryExpression, QueryBody.Select, QueryBody.ValuesList, QueryBody.SetOperation {
  /** The first token. */
  SqlToken token();

  /**
   * SELECT.
   *
   * @param distinct whether it is DISTINCT without ON
   */
  record Select(
      SqlToken token,
      boolean distinct,
      List<ExpressionSyntax> distinctOn,
      List<SelectItem> items,
      Optional<FromClauseItem> from,
      Optional<ExpressionSyntax> where,
      Optional<GroupByClause> groupBy,
      Optional<ExpressionSyntax> having,
      List<NamedWindow> windows,
      Optional<ExpressionSyntax> qualify)
      implements QueryBody {
    /** {@code SELECT *}, with no clause but FROM. */
    public static Select all(SqlToken at, Optional<FromClauseItem> from) {
      return new Select(
          at,
          false,
          List.of(),
          List.of(new SelectItem.AllColumns(at, List.of())),
          from,
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          List.of(),
          Optional.empty());
    }
  }

  /** VALUES. */
  record ValuesList(SqlToken token, List<ExpressionSyntax.Row> rows) implements QueryBody {}

  /** UNION, INTERSECT or EXCEPT. A chain of one kind of UNION is one node; the others have two. */
  record SetOperation(Kind kind, boolean all, List<QueryBody> inputs) implements QueryBody {
    /** The operator. */
    public enum Kind {
      UNION,
      INTERSECT,
      EXCEPT
    }

    @Override
    public SqlToken token() {
      return inputs.getFirst().token();
    }
  }

  /** A definition in the WINDOW clause. */
  record NamedWindow(SqlToken name, WindowSpecification window) {}
}
