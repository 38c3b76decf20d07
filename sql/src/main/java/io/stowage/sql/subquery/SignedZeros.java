package io.stowage.sql.subquery;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.TypeCoercion;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the sign of an outer query's zero. A subquery is computed once for outer values that are
 * equal, and -0.0 equals 0.0. So where the sign of an outer {@code y} can show, the subquery also
 * reads whether it is negative, and {@code atan2(y, x)} becomes {@code atan2(CASE WHEN y = 0 AND
 * negative THEN -0.0 WHEN y = 0 THEN 0.0 ELSE y END, x)}.
 */
public final class SignedZeros {
  private final SubqueryPlaceholders calls;
  private final Set<Column> outer;
  private final Map<Column, Column> signs = new LinkedHashMap<>();

  /** For the subqueries that read these columns of an enclosing query. */
  public SignedZeros(SubqueryPlaceholders calls, Collection<Column> outer) {
    this.calls = calls;
    this.outer =
        outer.stream()
            .filter(column -> column.type().isFloatingPoint())
            .collect(Collectors.toSet());
  }

  /**
   * The columns that the restored plans read in addition, and how the enclosing query computes
   * them.
   */
  public List<Assignment> signs() {
    return signs.entrySet().stream()
        .map(sign -> new Assignment(sign.getValue(), isNegative(sign.getKey())))
        .toList();
  }

  public LogicalPlan restore(LogicalPlan plan) {
    if (outer.isEmpty() || Collections.disjoint(calls.freeColumns(plan), outer)) {
      return plan;
    }
    LogicalOperator operator =
        switch (plan.operator()) {
          case Filter filter -> new Filter(restore(filter.condition(), false));
          case Join join ->
              new Join(join.kind(), join.keys(), restore(join.residual(), false), join.output());
          case Project project ->
              new Project(
                  project.assignments().stream()
                      .map(one -> new Assignment(one.column(), restore(one.value(), true)))
                      .toList());
          default -> plan.operator();
        };
    return new LogicalPlan(operator, plan.inputs().stream().map(this::restore).toList());
  }

  private Expr restore(Expr expr, boolean signShows) {
    return switch (expr) {
      case Literal _ -> expr;
      case Column column when outer.contains(column) -> signShows ? withSign(column) : column;
      case Column column -> calls.mapArguments(column, argument -> restore(argument, false));
      case FunctionCall call -> {
        boolean shows =
            call.function() == ScalarFunction.ATAN2
                || call.type().equals(DataType.TEXT)
                || (signShows && call.type().isFloatingPoint());
        yield new FunctionCall(
            call.function(),
            call.arguments().stream().map(argument -> restore(argument, shows)).toList(),
            call.type());
      }
    };
  }

  private Expr withSign(Column value) {
    Column negative =
        signs.computeIfAbsent(value, _ -> calls.ids().fresh("negative", DataType.BOOLEAN));
    Literal zero = new Literal(new Value.Real(0.0), value.type());
    Expr isZero = FunctionCall.predicate(ScalarFunction.EQUAL, value, zero);
    return FunctionCall.of(
        ScalarFunction.CASE,
        value.type(),
        Expr.and(List.of(isZero, negative)),
        new Literal(new Value.Real(-0.0), value.type()),
        isZero,
        zero,
        value);
  }

  private static Expr isNegative(Column value) {
    Expr angle =
        FunctionCall.of(
            ScalarFunction.ATAN2,
            DataType.DOUBLE,
            TypeCoercion.to(value, DataType.DOUBLE),
            LiteralTyping.real(-1));
    return FunctionCall.predicate(ScalarFunction.LESS, angle, LiteralTyping.real(0));
  }
}
