package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.typing.BoundExpression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tracks the columns of FROM that always hold one constant, and substitutes that constant in calls
 * of functions that require constant arguments. This allows {@code WITH p AS (SELECT 'day' AS unit)
 * SELECT date_trunc(unit, t) FROM p, ...}.
 */
final class ConstantColumnInliner {
  private static final Set<String> FUNCTIONS =
      SqlToken.words(
          "date_trunc date_part date_bin to_char to_date to_timestamp format generate_series lag lead"
              + " ntile nth_value percentile_cont percentile_disc");

  private final Map<Column, Expr> values = new HashMap<>();

  void add(Column column, Expr value) {
    if (value instanceof Literal) {
      values.put(column, value);
    }
  }

  /** Forgets columns that an outer join or a grouping set may make NULL from now on. */
  void remove(List<Column> columns) {
    columns.forEach(values::remove);
  }

  /** The arguments of a call, with constants in place of such columns if the function needs any. */
  List<BoundExpression> inlinedFor(String function, List<BoundExpression> arguments) {
    if (values.isEmpty() || !FUNCTIONS.contains(function)) {
      return arguments;
    }
    return arguments.stream()
        .map(
            argument ->
                argument.columns().allMatch(values::containsKey)
                    ? argument.map(
                        part ->
                            ExpressionSimplifier.value(
                                part.substitute(c -> values.getOrDefault(c, c))))
                    : argument)
        .toList();
  }
}
