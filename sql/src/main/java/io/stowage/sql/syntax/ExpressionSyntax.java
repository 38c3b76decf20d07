package io.stowage.sql.syntax;

import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.pgtype.PgType;
import java.util.List;
import java.util.Optional;

/** An expression as it was written. */
public sealed interface ExpressionSyntax {
  /** What an error in this expression points at: its operator, or else its first token. */
  SqlToken token();

  /** A number, a string, a parameter, NULL, TRUE or FALSE. */
  record Constant(SqlToken token) implements ExpressionSyntax {}

  /** The word DEFAULT, which only the VALUES of an INSERT may hold. */
  record Default(SqlToken token) implements ExpressionSyntax {}

  /** A column's name, after those of its table and schema if they were given. */
  record ColumnName(List<SqlToken> parts) implements ExpressionSyntax {
    @Override
    public SqlToken token() {
      return parts.getFirst();
    }
  }

  /** An operator, by its name in the table of functions. A chain of AND, OR or || is one node. */
  record Operation(SqlToken token, String function, List<ExpressionSyntax> operands)
      implements ExpressionSyntax {}

  /**
   * A call of a scalar function, an aggregate or a window function.
   *
   * @param star whether the argument is {@code *}
   * @param orderBy the order in which an aggregate is to see its rows
   */
  record FunctionCall(
      SqlToken token,
      List<ExpressionSyntax> arguments,
      boolean star,
      boolean distinct,
      List<OrderByItem> orderBy,
      Optional<OrderByItem> withinGroup,
      Optional<ExpressionSyntax> filter,
      Optional<WindowSpecification> over,
      boolean ignoresNulls)
      implements ExpressionSyntax {
    /** An argument {@code name => value} is an {@link Operation} of this, at the name's token. */
    public static final String NAMED = "=>";

    public static FunctionCall scalar(SqlToken name, List<ExpressionSyntax> arguments) {
      return new FunctionCall(
          name,
          arguments,
          false,
          false,
          List.of(),
          Optional.empty(),
          Optional.empty(),
          Optional.empty(),
          false);
    }

    /** It includes the schema, if one other than the system's was written. */
    public String name() {
      return token.value();
    }

    public static Optional<Operation> named(ExpressionSyntax argument) {
      return argument instanceof Operation named && named.function().equals(NAMED)
          ? Optional.of(named)
          : Optional.empty();
    }
  }

  /** A cast to a type that a column can have. */
  record Cast(SqlToken token, ExpressionSyntax operand, DataType type)
      implements ExpressionSyntax {}

  /** TRY_CAST, which gives NULL for a value that CAST would refuse. */
  record TryCast(SqlToken token, ExpressionSyntax operand, DataType type)
      implements ExpressionSyntax {}

  /** {@code t.*} as the argument of a function. */
  record WholeRow(List<SqlToken> table) implements ExpressionSyntax {
    @Override
    public SqlToken token() {
      return table.getFirst();
    }
  }

  /** A cast to an array, or to a type that only PostgreSQL's catalogs have. */
  record PgCast(SqlToken token, ExpressionSyntax operand, PgType type)
      implements ExpressionSyntax {}

  /** {@code ARRAY[a, b]}. */
  record ArrayOfList(SqlToken token, List<ExpressionSyntax> elements) implements ExpressionSyntax {}

  /** {@code ARRAY(SELECT ...)}. */
  record ArrayOfQuery(SqlToken token, NestedQuery query) implements ExpressionSyntax {}

  /** {@code array[index]}. */
  record Subscript(SqlToken token, ExpressionSyntax array, ExpressionSyntax index)
      implements ExpressionSyntax {}

  /** {@code (row).field}, whose token is the field's name. */
  record FieldSelection(SqlToken token, ExpressionSyntax row) implements ExpressionSyntax {}

  /** CASE. With a subject, each {@code when} is a value to compare it with. */
  record Case(
      SqlToken token,
      Optional<ExpressionSyntax> subject,
      List<ExpressionSyntax> when,
      List<ExpressionSyntax> then,
      Optional<ExpressionSyntax> otherwise)
      implements ExpressionSyntax {}

  /** {@code (a, b)} or {@code ROW(a, b)}. */
  record Row(SqlToken token, List<ExpressionSyntax> fields) implements ExpressionSyntax {}

  /** A comparison of two values or of two rows. */
  record Comparison(SqlToken token, String operator, ExpressionSyntax left, ExpressionSyntax right)
      implements ExpressionSyntax {}

  /** BETWEEN. */
  record Between(
      SqlToken token,
      ExpressionSyntax value,
      ExpressionSyntax low,
      ExpressionSyntax high,
      boolean symmetric)
      implements ExpressionSyntax {}

  /** Whether a comparison holds for any member of a list. IN and ALL are expressed through it. */
  record AnyOfList(
      SqlToken token, String operator, ExpressionSyntax left, List<ExpressionSyntax> candidates)
      implements ExpressionSyntax {}

  /** Whether a comparison holds for any row of a subquery. IN and ALL are expressed through it. */
  record AnyOfQuery(SqlToken token, String operator, ExpressionSyntax left, NestedQuery query)
      implements ExpressionSyntax {}

  /** Whether a comparison holds for any element of an array. ALL is expressed through it. */
  record AnyOfArray(SqlToken token, String operator, ExpressionSyntax left, ExpressionSyntax array)
      implements ExpressionSyntax {}

  /** EXISTS. */
  record Exists(SqlToken token, NestedQuery query) implements ExpressionSyntax {}

  /**
   * A query in parentheses. As an expression, it is the value in its only row.
   *
   * @param tokens from one parenthesis to the other
   */
  record NestedQuery(QueryExpression query, List<SqlToken> tokens) implements ExpressionSyntax {
    @Override
    public SqlToken token() {
      return tokens.getFirst();
    }
  }
}
