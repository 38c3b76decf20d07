package io.stowage.optimizer.fold;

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
import io.stowage.optimizer.memo.Memo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Counts and sums rows that may each stand for further ones. A count of further rows is NULL where
 * there are none, so rows that were not folded take no more bytes than before.
 *
 * <pre>
 *   count(*)   =>   count(*) + sum(repeats)
 *   sum(x)     =>   sum(x) + sum(x * repeats)
 * </pre>
 */
record RepeatCounting(Memo memo) {
  /**
   * A sum of DOUBLEs would be rounded more than once. The products for a very narrow argument could
   * take more bytes than the rows that they stand for.
   */
  static boolean canCount(AggregateCall call) {
    DataType type = call.output().type();
    return call.function().ignoresDuplicates()
        || call.function() == AggregateFunction.COUNT
        || (call.function() == AggregateFunction.SUM
            && (type.isInteger() || type.equals(NumericType.PLAIN))
            && call.argument().orElseThrow().type().width() >= Integer.BYTES);
  }

  Column newRepeats() {
    return memo.newColumn("repeats", DataType.BIGINT);
  }

  /** The further rows that a pair stands for. */
  static Expr ofPair(Column a, Column b) {
    Expr both =
        call(
            ScalarFunction.ADD,
            call(ScalarFunction.MULTIPLY, a, b),
            call(ScalarFunction.ADD, a, b));
    return FunctionCall.of(ScalarFunction.COALESCE, DataType.BIGINT, both, a, b);
  }

  /** A plan with the aggregate's columns and results, over rows that have such a count. */
  LogicalPlan aggregate(Aggregate aggregate, LogicalPlan input, Column repeats) {
    Map<Expr, Column> terms = new LinkedHashMap<>(Map.of(repeats, repeats));
    List<AggregateCall> calls = new ArrayList<>();
    List<Project.Assignment> results =
        new ArrayList<>(Project.keeping(aggregate.keys()).assignments());
    for (AggregateCall call : aggregate.calls()) {
      if (call.function().ignoresDuplicates()) {
        calls.add(call);
        results.add(Project.Assignment.keep(call.output()));
        continue;
      }
      Column term =
          terms.computeIfAbsent(
              termOf(call, repeats), value -> memo.newColumn("repeated", value.type()));
      Column once = memo.newColumn(call.output().name(), term.type());
      Column again = memo.newColumn("repeated_" + call.output().name(), term.type());
      calls.add(new AggregateCall(once, call.function(), call.argument(), call.filter()));
      calls.add(new AggregateCall(again, AggregateFunction.SUM, Optional.of(term), call.filter()));
      Expr total =
          FunctionCall.of(
              ScalarFunction.COALESCE, term.type(), call(ScalarFunction.ADD, once, again), once);
      results.add(new Project.Assignment(call.output(), cast(total, call.output().type())));
    }
    Aggregate counting = Aggregate.of(aggregate.keys(), calls);
    Map<Column, Expr> values = new HashMap<>();
    terms.forEach((value, column) -> values.put(column, value));
    Project arguments =
        new Project(
            counting.inputs().stream()
                .map(column -> new Project.Assignment(column, values.getOrDefault(column, column)))
                .toList());
    LogicalPlan rows =
        Set.copyOf(counting.inputs()).equals(Set.copyOf(input.columns()))
            ? input
            : LogicalPlan.of(arguments, input);
    return LogicalPlan.of(new Project(results), LogicalPlan.of(counting, rows));
  }

  /** What a row's repeats add to a count or a sum. */
  private static Expr termOf(AggregateCall call, Column repeats) {
    if (call.argument().isEmpty()) {
      return repeats;
    }
    Column value = call.argument().get();
    return call.function() == AggregateFunction.COUNT
        ? FunctionCall.of(
            ScalarFunction.CASE,
            DataType.BIGINT,
            FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, value),
            repeats,
            Literal.nullOf(DataType.BIGINT))
        : call(
            ScalarFunction.MULTIPLY,
            cast(value, NumericType.PLAIN),
            cast(repeats, NumericType.PLAIN));
  }

  private static Expr cast(Expr value, DataType type) {
    return value.type().equals(type) ? value : FunctionCall.of(ScalarFunction.CAST, type, value);
  }

  private static Expr call(ScalarFunction function, Expr a, Expr b) {
    return FunctionCall.of(function, a.type(), a, b);
  }
}
