package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.table.Field;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.parser.ParsedExpression;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.FixedScaleColumns;
import io.stowage.sql.typing.TypeCoercion;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Binds the SQL that a table stores: its defaults, and the expressions of its constraints. */
record StoredExpressionBinder(StatementBindingContext context) {
  /** The value that a column gets if a write gives it none. */
  Expr defaultOf(Field field, NameScope scope) {
    return TypeCoercion.assign(
        field
            .rules()
            .computedDefault()
            .map(
                sql ->
                    bind(
                        sql,
                        scope.nested(FromClauseNamespace.empty(), scope.clause()),
                        tree -> tree))
            .orElseGet(() -> BoundExpression.defaultOf(field)),
        field);
  }

  /** One expression of a constraint, for a row with these values in these fields. */
  BoundExpression of(
      TableConstraint constraint, String sql, List<Field> fields, List<? extends Expr> row) {
    Optional<Integer> plain = constraint.fieldOf(sql);
    if (plain.isPresent()) {
      return BoundExpression.of(row.get(plain.get()));
    }
    SqlTimeZone declared = SqlTimeZone.ofSetting(constraint.timeZone());
    Supplier<BoundExpression> value =
        () ->
            bind(
                textOf(constraint, sql, fields),
                scopeOf(constraint, fields, row),
                tree -> ImplicitCastKeeper.apply(context.environment, constraint, fields, tree));
    // A key must be the same for all sessions. Of a CHECK, PostgreSQL fixes only the literals.
    return constraint.kind().isKey()
        ? declared.apply(value)
        : context.withLiteralsIn(declared, value);
  }

  private static String textOf(TableConstraint constraint, String sql, List<Field> fields) {
    return constraint.sql(sql, field -> SqlIdentifiers.quote(fields.get(field).name()));
  }

  static NameScope scopeOf(
      TableConstraint constraint, List<Field> fields, List<? extends Expr> row) {
    FromClauseNamespace names =
        FromClauseNamespace.of(
            Optional.empty(),
            constraint.fields().stream().map(field -> fields.get(field).name()).toList(),
            constraint.fields().stream()
                .map(
                    field ->
                        BoundExpression.of(
                            FixedScaleColumns.read(row.get(field), fields.get(field)),
                            fields.get(field)))
                .toList());
    return NameScope.outermost().nested(names, ClauseContext.plain("a constraint"));
  }

  private BoundExpression bind(String sql, NameScope scope, UnaryOperator<ExpressionSyntax> casts) {
    try {
      return new ExpressionBinder(context, scope)
          .bind(
              casts.apply(
                  ParsedExpression.parse(TokenCursor.of(sql).takeUntil(_ -> false)).tree()));
    } catch (SqlTextException e) {
      // The error's position is not in the text that the client sent.
      throw new StowageException(
          e.state(),
          "in %s: %s".formatted(sql, e.getMessage())
              + (e.state() == SqlState.UNDEFINED_FUNCTION
                  ? "; a table can use only built-in functions"
                  : ""),
          e);
    }
  }
}
