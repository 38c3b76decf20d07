package io.stowage.storage.read;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.List;
import java.util.function.Function;

/** One conjunct of a scan's filter, pushed down into the scan. */
record ConjunctPredicate(Expr expression, List<Column> inputs, CompiledFilter filter)
    implements PushdownPredicate {
  static PushdownPredicate of(Expr expression) {
    List<Column> inputs = expression.columns().distinct().toList();
    return new ConjunctPredicate(expression, inputs, CompiledFilter.compile(expression, inputs));
  }

  @Override
  public boolean mayPass(Function<Column, MinMaxStatistics> bounds) {
    return MinMaxPredicateResult.of(expression, bounds).mayBeTrue();
  }

  @Override
  public boolean allPass(Function<Column, MinMaxStatistics> bounds) {
    return MinMaxPredicateResult.of(expression, bounds).alwaysTrue();
  }

  @Override
  public boolean dropsNulls() {
    return expression instanceof FunctionCall call
        && call.function() == ScalarFunction.IS_NOT_NULL
        && call.argument(0) instanceof Column;
  }

  @Override
  public int narrow(Batch page, int[] rows, int count, int[] passed) {
    return filter.select(page, rows, count, passed);
  }
}
