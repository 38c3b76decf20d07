package io.stowage.sql.syntax;

import io.stowage.model.plan.JoinKind;
import io.stowage.sql.text.Token;
import java.util.List;
import java.util.Optional;

/** A source of rows in FROM. A comma is a join without a condition. */
public sealed interface FromItem {
  /** A new name for a source, and for its first columns. */
  record Alias(Token name, List<Token> columns) {}

  /** A table or a WITH query. */
  record Named(List<Token> name, Optional<Alias> alias) implements FromItem {}

  /** A subquery. */
  record Derived(QueryExpression query, boolean lateral, Optional<Alias> alias)
      implements FromItem {}

  /** A function that returns rows. */
  record TableFunction(Token name, List<Expression> arguments, Optional<Alias> alias)
      implements FromItem {}

  /** A join. */
  record Joined(Token token, JoinKind kind, FromItem left, FromItem right, Criteria criteria)
      implements FromItem {}

  /** A join in parentheses whose alias hides the names inside. */
  record Aliased(FromItem join, Alias alias) implements FromItem {}

  /** Which pairs of rows a join matches. */
  sealed interface Criteria {
    /** ON. */
    record On(Expression condition) implements Criteria {}

    /** USING. A cross join has no columns to compare. */
    record Using(List<Token> columns) implements Criteria {}

    /** NATURAL. */
    record Natural() implements Criteria {}
  }
}
