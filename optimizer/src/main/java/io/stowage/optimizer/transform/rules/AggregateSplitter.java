package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.TransformationContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Splits aggregate calls in two: a lower aggregate computes them for finer groups, and an upper one
 * combines those results. For example, {@code count(x)} becomes the sum of the lower counts.
 */
final class AggregateSplitter {

  private final TransformationContext context;
  private final List<AggregateCall> lower = new ArrayList<>();
  private final List<AggregateCall> upper = new ArrayList<>();
  private final List<Project.Assignment> beforeLower = new ArrayList<>();
  private final List<Project.Assignment> beforeUpper = new ArrayList<>();
  private final List<Project.Assignment> afterUpper = new ArrayList<>();

  AggregateSplitter(TransformationContext context) {
    this.context = context;
  }

  /**
   * Whether two levels give exactly the same value, and the lower one cannot overflow. A sum of
   * DOUBLEs would be rounded twice, and variances cannot be combined from their results at all.
   */
  static boolean canSplit(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR -> true;
      case VAR_POP, VAR_SAMP, COVAR_POP, COVAR_SAMP, CORR, STRING_AGG -> false;
      case APPROX_COUNT_DISTINCT -> false;
      case SUM ->
          call.output().type().isInteger() || call.output().type().equals(NumericType.PLAIN);
    };
  }

  /**
   * Computes a call in both levels.
   *
   * @param padded whether an outer join between the levels may add rows that have no lower group
   */
  void split(AggregateCall call, boolean padded) {
    Column output = call.output();
    DataType type = call.function() == AggregateFunction.SUM ? NumericType.PLAIN : output.type();
    Column partial = context.newColumn("partial_" + output.name(), type);
    lower.add(new AggregateCall(partial, call.function(), call.argument(), call.filter()));
    if (call.function() != AggregateFunction.COUNT) {
      upper.add(combining(output, call.function(), partial));
      return;
    }
    // A padded row is one row for count(*). The other counts skip it, as a sum skips its NULL.
    Column counted = partial;
    if (padded && call.inputs().findAny().isEmpty()) {
      counted = context.newColumn("rows", DataType.BIGINT);
      beforeUpper.add(new Project.Assignment(counted, orElse(partial, 1)));
    }
    sumCounts(output, counted, Optional.empty());
  }

  /**
   * Computes a count that reads other inputs, for which each lower group stands for all its rows.
   */
  void countInUpper(AggregateCall call) {
    Expr rows = lowerRows();
    Expr counted =
        call.argument()
            .<Expr>map(
                value ->
                    FunctionCall.of(
                        ScalarFunction.CASE,
                        DataType.BIGINT,
                        FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, value),
                        rows,
                        Literal.bigint(0)))
            .orElse(rows);
    sumCounts(call.output(), columnOf(counted, beforeUpper), call.filter());
  }

  /** Computes a sum that reads other inputs. */
  void sumInUpper(AggregateCall call, FactoredSum argument) {
    Column ofGroup = columnOf(argument.ofGroup(this), beforeUpper);
    upper.add(
        new AggregateCall(
            call.output(), AggregateFunction.SUM, Optional.of(ofGroup), call.filter()));
  }

  /** The number of rows in each lower group. */
  Column lowerRows() {
    return lowerCall("rows", DataType.BIGINT, AggregateFunction.COUNT, Optional.empty());
  }

  /** The sum of a value over each lower group. */
  Column lowerSum(Expr value) {
    return lowerCall(
        "partial_sum",
        NumericType.PLAIN,
        AggregateFunction.SUM,
        Optional.of(columnOf(value, beforeLower)));
  }

  private Column lowerCall(
      String name, DataType type, AggregateFunction function, Optional<Column> argument) {
    for (AggregateCall call : lower) {
      if (call.function() == function
          && call.argument().equals(argument)
          && call.filter().isEmpty()) {
        return call.output();
      }
    }
    lower.add(
        new AggregateCall(context.newColumn(name, type), function, argument, Optional.empty()));
    return lower.getLast().output();
  }

  private Column columnOf(Expr value, List<Project.Assignment> computed) {
    return LogicalPlanEditor.columnOf(value, "summand", computed, context);
  }

  private void sumCounts(Column output, Column counts, Optional<Column> filter) {
    Column sum = context.newColumn("summed_" + output.name(), DataType.BIGINT);
    upper.add(new AggregateCall(sum, AggregateFunction.SUM, Optional.of(counts), filter));
    afterUpper.add(new Project.Assignment(output, orElse(sum, 0)));
  }

  /** Computes a call in the upper level only. */
  void keepInUpper(AggregateCall call) {
    upper.add(call);
  }

  LogicalPlan lowerAggregate(List<Column> keys, LogicalPlan input) {
    return LogicalPlan.of(Aggregate.of(keys, lower), LogicalPlanEditor.extend(input, beforeLower));
  }

  /** The columns in which the lower aggregate returns its results. */
  List<Column> partialColumns() {
    return lower.stream().map(AggregateCall::output).toList();
  }

  /** A plan that has the keys and the original calls' outputs. */
  LogicalPlan upperAggregate(List<Column> keys, LogicalPlan input) {
    return LogicalPlanEditor.extend(
        LogicalPlan.of(Aggregate.of(keys, upper), LogicalPlanEditor.extend(input, beforeUpper)),
        afterUpper);
  }

  private static AggregateCall combining(
      Column output, AggregateFunction function, Column partial) {
    return new AggregateCall(output, function, Optional.of(partial), Optional.empty());
  }

  private static Expr orElse(Column count, long fallback) {
    return FunctionCall.of(
        ScalarFunction.COALESCE, DataType.BIGINT, count, Literal.bigint(fallback));
  }
}
