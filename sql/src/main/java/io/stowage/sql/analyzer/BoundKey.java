package io.stowage.sql.analyzer;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.table.Field;
import io.stowage.model.table.TableConstraint;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ComparisonKeys;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A declared key, as computed from one row.
 *
 * @param shown its expressions
 * @param values the same in the form in which they are compared
 * @param condition whether a partial index covers the row
 */
record BoundKey(TableConstraint constraint, List<Expr> shown, List<Expr> values, Expr condition) {
  static BoundKey of(
      StatementBindingContext context,
      TableConstraint key,
      List<Field> fields,
      List<? extends Expr> row) {
    Function<String, BoundExpression> bind =
        sql -> new StoredExpressionBinder(context).of(key, sql, fields, row);
    Expr condition = key.condition().map(bind).map(TypeCoercion::condition).orElse(Literal.TRUE);
    // A key is not computed for the rows that its index leaves out.
    List<BoundExpression> terms =
        key.keys().stream()
            .map(bind)
            .map(
                term ->
                    term.map(
                        value ->
                            key.condition().isPresent() && RuntimeErrorRisk.of(value).matters()
                                ? ConditionalFunctionResolver.when(condition, value)
                                : value))
            .toList();
    return new BoundKey(
        key,
        terms.stream().map(BoundExpression::value).toList(),
        terms.stream().map(ComparisonKeys::groupable).toList(),
        condition);
  }

  /** The same key, which leaves out the rows that fail this test too. */
  BoundKey onlyWhere(Expr test) {
    return new BoundKey(
        constraint, shown, values, Expr.and(Expr.and(List.of(test, condition)).conjuncts()));
  }

  /** Whether the row can conflict with any other. It is never NULL. */
  Expr applies() {
    return Expr.and(
        Stream.concat(
                Stream.of(isCovered()),
                values.stream()
                    .filter(_ -> !constraint.nullsEqual())
                    .map(ConditionalFunctionResolver::isNotNull))
            .toList());
  }

  /**
   * Columns in which two rows agree if they conflict, and otherwise only if the key applies to
   * neither.
   */
  List<Column> groups(LogicalPlanBuilder rows) {
    return Stream.concat(
            values.stream(),
            condition.equals(Literal.TRUE) ? Stream.empty() : Stream.of(isCovered()))
        .map(rows::column)
        .toList();
  }

  /** The conditions under which it conflicts with the key of a row that the index covers. */
  List<Expr> conflictsWith(List<? extends Expr> other) {
    ScalarFunction equal =
        constraint.nullsEqual() ? ScalarFunction.NOT_DISTINCT : ScalarFunction.EQUAL;
    return Stream.concat(
            IntStream.range(0, values.size())
                .mapToObj(i -> FunctionCall.predicate(equal, values.get(i), other.get(i))),
            condition.conjuncts().stream())
        .toList();
  }

  private Expr isCovered() {
    return ConditionalFunctionResolver.coalesce(condition, Literal.FALSE);
  }
}
