package io.stowage.sql.syntax;

import io.stowage.sql.text.Token;
import io.stowage.sql.text.TypeName;
import java.util.List;
import java.util.Optional;

/** An expression as it was written. */
public sealed interface Expression {
  /** What an error in this expression points at: its operator, or else its first token. */
  Token token();

  /** A number, a string, a parameter, NULL, TRUE or FALSE. */
  record Constant(Token token) implements Expression {}

  /** The word DEFAULT, which only the VALUES of an INSERT may hold. */
  record Default(Token token) implements Expression {}

  /** A column's name, after those of its table and schema if they were given. */
  record ColumnName(List<Token> parts) implements Expression {
    @Override
    public Token token() {
      return parts.getFirst();
    }
  }

  /** An operator, by its name in the table of functions. A chain of AND, OR or || is one node. */
  record Operation(Token token, String function, List<Expression> operands) implements Expression {}

  /**
   * A call of a scalar function, an aggregate or a window function.
   *
   * @param star whether the argument is {@code *}
   */
  record FunctionCall(
      Token token,
      List<Expression> arguments,
      boolean star,
      boolean distinct,
      Optional<SortItem> withinGroup,
      Optional<Expression> filter,
      Optional<WindowSpecification> over)
      implements Expression {
    public static FunctionCall scalar(Token name, List<Expression> arguments) {
      return new FunctionCall(
          name, arguments, false, false, Optional.empty(), Optional.empty(), Optional.empty());
    }

    public String name() {
      return token.value();
    }
  }

  /** A cast. Without a type it is one to INTERVAL, which no column can have. */
  record Cast(Token token, Expression operand, Optional<TypeName> type) implements Expression {}

  /** CASE. With a subject, each {@code when} is a value to compare it with. */
  record Case(
      Token token,
      Optional<Expression> subject,
      List<Expression> when,
      List<Expression> then,
      Optional<Expression> otherwise)
      implements Expression {}

  /** {@code (a, b)} or {@code ROW(a, b)}. */
  record Row(Token token, List<Expression> fields) implements Expression {}

  /** A comparison of two values or of two rows. */
  record Comparison(Token token, String operator, Expression left, Expression right)
      implements Expression {}

  /** BETWEEN. */
  record Between(Token token, Expression value, Expression low, Expression high, boolean symmetric)
      implements Expression {}

  /** Whether a comparison holds for any member of a list. IN and ALL are expressed through it. */
  record AnyOfList(Token token, String operator, Expression left, List<Expression> candidates)
      implements Expression {}

  /** Whether a comparison holds for any row of a subquery. IN and ALL are expressed through it. */
  record AnyOfQuery(Token token, String operator, Expression left, NestedQuery query)
      implements Expression {}

  /** EXISTS. */
  record Exists(Token token, NestedQuery query) implements Expression {}

  /**
   * A query in parentheses. As an expression, it is the value in its only row.
   *
   * @param tokens from one parenthesis to the other
   */
  record NestedQuery(QueryExpression query, List<Token> tokens) implements Expression {
    @Override
    public Token token() {
      return tokens.getFirst();
    }
  }
}
