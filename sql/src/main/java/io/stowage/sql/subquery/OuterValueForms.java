package io.stowage.sql.subquery;

import com.google.common.collect.Sets;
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
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.TypeCoercion;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the form of an outer query's value. A subquery is computed once for outer values that are
 * equal, and -0.0 equals 0.0. So where the sign of an outer {@code y} can show, the subquery also
 * reads whether it is negative, and {@code atan2(y, x)} becomes {@code atan2(CASE WHEN y = 0 AND
 * negative THEN -0.0 WHEN y = 0 THEN 0.0 ELSE y END, x)}. Likewise 1.50 equals 1.5, so where the
 * scale of a NUMERIC can show, {@code y} becomes {@code round(y, scale)}.
 */
public final class OuterValueForms {
  /** The functions whose results have the same value for equal NUMERICs. */
  private static final Set<ScalarFunction> IGNORE_SCALES =
      Sets.union(
          EnumSet.range(ScalarFunction.IS_NULL, ScalarFunction.MULTIPLY),
          EnumSet.range(ScalarFunction.NEGATE, ScalarFunction.TRUNC));

  private final SubqueryPlaceholders calls;
  private final Set<Column> outer;
  private final Map<Column, Column> forms = new LinkedHashMap<>();

  /** For the subqueries that read these columns of an enclosing query. */
  public OuterValueForms(SubqueryPlaceholders calls, Collection<Column> outer) {
    this.calls = calls;
    this.outer =
        outer.stream()
            .filter(column -> column.type().equalValuesMayDiffer())
            .collect(Collectors.toSet());
  }

  /**
   * The columns that the restored plans read in addition, and how the enclosing query computes
   * them.
   */
  public List<Assignment> assignments() {
    return forms.entrySet().stream()
        .map(form -> new Assignment(form.getValue(), formOf(form.getKey())))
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

  private Expr restore(Expr expr, boolean formShows) {
    return switch (expr) {
      case Literal _ -> expr;
      case Column column when outer.contains(column) -> formShows ? withForm(column) : column;
      case Column column -> calls.mapArguments(column, argument -> restore(argument, false));
      case FunctionCall call -> {
        boolean shows =
            call.function() == ScalarFunction.ATAN2
                || call.type().equals(DataType.TEXT)
                || call.type() instanceof ArrayType
                || (formShows && call.type().equalValuesMayDiffer())
                || (call.argument(0).type().kind() == DataType.Kind.DECIMAL
                    && !IGNORE_SCALES.contains(call.function()));
        yield new FunctionCall(
            call.function(),
            call.arguments().stream().map(argument -> restore(argument, shows)).toList(),
            call.type());
      }
    };
  }

  private Expr withForm(Column value) {
    if (value.type().isFloatingPoint()) {
      return withSign(value);
    }
    Column scale = forms.computeIfAbsent(value, _ -> calls.ids().fresh("scale", DataType.INTEGER));
    return FunctionCall.of(ScalarFunction.ROUND, value.type(), value, scale);
  }

  private static Expr formOf(Column value) {
    return value.type().isFloatingPoint()
        ? isNegative(value)
        : ConditionalFunctionResolver.coalesce(
            FunctionCall.of(ScalarFunction.SCALE, DataType.INTEGER, value),
            LiteralTyping.integer(0));
  }

  private Expr withSign(Column value) {
    Column negative =
        forms.computeIfAbsent(value, _ -> calls.ids().fresh("negative", DataType.BOOLEAN));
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
