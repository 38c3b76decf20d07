package io.stowage.optimizer.estimate;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.Value;
import io.stowage.optimizer.fact.ColumnLiteralComparison;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Estimates the share of rows that pass a condition. */
public final class SelectivityEstimator {
  private static final double EQUALITY = 0.1;
  private static final double INEQUALITY = 1.0 / 3;
  private static final double PATTERN = 0.1;
  private static final double ANYTHING = 0.5;

  private final Function<Column, ColumnEstimate> columns;

  private SelectivityEstimator(Function<Column, ColumnEstimate> columns) {
    this.columns = columns;
  }

  public static double of(Expr condition, Function<Column, ColumnEstimate> columns) {
    return new SelectivityEstimator(columns).all(condition.conjuncts());
  }

  /**
   * Bounds on the same column are combined into one range. Other conditions are assumed to be
   * independent.
   */
  private double all(List<Expr> conjuncts) {
    Map<Column, Double> spans = new LinkedHashMap<>();
    double share = 1;
    for (Expr conjunct : conjuncts) {
      Optional<ColumnLiteralComparison> bound =
          ColumnLiteralComparison.of(conjunct).filter(this::cutsSpan);
      if (bound.isPresent()) {
        double present = 1 - nullShare(bound.get().column());
        spans.merge(
            bound.get().column(), one(conjunct), (a, b) -> Math.max(a + b - present, a * b / 1000));
      } else {
        share *= one(conjunct);
      }
    }
    for (double span : spans.values()) {
      share *= span;
    }
    return share;
  }

  private boolean cutsSpan(ColumnLiteralComparison comparison) {
    return comparison.isBound() && columns.apply(comparison.column()).span().isPresent();
  }

  private double one(Expr condition) {
    Optional<ColumnLiteralComparison> comparison = ColumnLiteralComparison.of(condition);
    if (comparison.isPresent()) {
      return compare(comparison.get());
    }
    return switch (condition) {
      case Literal literal -> literal.equals(Literal.TRUE) ? 1 : 0;
      case Column _ -> ANYTHING;
      case FunctionCall call -> Math.clamp(call(call), 0, 1);
    };
  }

  private double call(FunctionCall call) {
    return switch (call.function()) {
      case AND -> all(call.conjuncts());
      case OR ->
          1 - call.arguments().stream().mapToDouble(a -> 1 - one(a)).reduce(1, (a, b) -> a * b);
      case NOT -> 1 - one(call.argument(0));
      case IS_NULL -> nullShare(call.argument(0));
      case IS_NOT_NULL -> 1 - nullShare(call.argument(0));
      case EQUAL, NOT_DISTINCT -> equal(call.argument(0), call.argument(1));
      case NOT_EQUAL -> 1 - equal(call.argument(0), call.argument(1));
      case IN ->
          call.arguments().stream().skip(1).mapToDouble(v -> equal(call.argument(0), v)).sum();
      case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> INEQUALITY;
      case LIKE, REGEXP_LIKE, STARTS_WITH -> PATTERN;
      case CASE -> onlyRefuses(call) ? 1 : ANYTHING;
      default -> ANYTHING;
    };
  }

  /** The test of a constraint passes every row, or fails the statement. */
  private static boolean onlyRefuses(FunctionCall choice) {
    return choice.arguments().size() == 3
        && choice.argument(1) instanceof FunctionCall result
        && result.function() == ScalarFunction.REFUSE
        && choice.argument(2).equals(Literal.TRUE);
  }

  private double nullShare(Expr value) {
    return value instanceof Column column ? columns.apply(column).nullShare() : EQUALITY;
  }

  private double equal(Expr a, Expr b) {
    if (a instanceof Column column && b instanceof Literal literal) {
      return equal(columns.apply(column), literal.value());
    }
    if (a instanceof Column first && b instanceof Column second) {
      return 1 / Math.max(columns.apply(first).distinct(), columns.apply(second).distinct());
    }
    return EQUALITY;
  }

  private static double equal(ColumnEstimate column, Value value) {
    double rest =
        1 - column.nullShare() - column.heavy().values().stream().mapToDouble(s -> s).sum();
    double others = Math.max(1, column.distinct() - column.heavy().size());
    return column.heavy().getOrDefault(value, Math.max(0, rest) / others);
  }

  private double compare(ColumnLiteralComparison comparison) {
    ColumnEstimate column = columns.apply(comparison.column());
    if (!comparison.isBound()) {
      return equal(column, comparison.value());
    }
    Optional<Double> bound = ColumnEstimate.number(comparison.value());
    if (bound.isEmpty() || column.span().isEmpty()) {
      return INEQUALITY;
    }
    ColumnEstimate.MinMax span = column.span().get();
    double below =
        (bound.get() - span.min()) / Math.max(span.max() - span.min(), Double.MIN_NORMAL);
    double between = comparison.isUpperBound() ? below : 1 - below;
    double at = comparison.includesValue() && between >= 0 ? 1 / column.distinct() : 0;
    return Math.clamp(between + at, 0, 1) * (1 - column.nullShare());
  }
}
