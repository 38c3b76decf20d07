package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Optional;

/** What stands between a query's WITH and its ORDER BY. */
public sealed interface QueryBody
    permits QueryExpression, QueryBody.Select, QueryBody.ValuesList, QueryBody.SetOperation {
  /** The first token. */
  Token token();

  /**
   * SELECT.
   *
   * @param distinct whether it is DISTINCT without ON
   */
  record Select(
      Token token,
      boolean distinct,
      List<Expression> distinctOn,
      List<SelectItem> items,
      Optional<FromItem> from,
      Optional<Expression> where,
      Optional<GroupBy> groupBy,
      Optional<Expression> having,
      List<NamedWindow> windows)
      implements QueryBody {
    /** {@code SELECT *}, with no clause but FROM. */
    public static Select all(Token at, Optional<FromItem> from) {
      return new Select(
          at,
          false,
          List.of(),
          List.of(new SelectItem.AllColumns(at, List.of())),
          from,
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          List.of());
    }
  }

  /** VALUES. */
  record ValuesList(Token token, List<Expression.Row> rows) implements QueryBody {}

  /** UNION, INTERSECT or EXCEPT. A chain of one kind of UNION is one node; the others have two. */
  record SetOperation(Kind kind, boolean all, List<QueryBody> inputs) implements QueryBody {
    /** The operator. */
    public enum Kind {
      UNION,
      INTERSECT,
      EXCEPT
    }

    @Override
    public Token token() {
      return inputs.getFirst().token();
    }
  }

  /** A definition in the WINDOW clause. */
  record NamedWindow(Token name, WindowSpecification window) {}
}
