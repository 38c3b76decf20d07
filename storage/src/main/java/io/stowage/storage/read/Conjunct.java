package io.stowage.storage.read;

import io.stowage.columns.expression.RowFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.storage.format.Bounds;
import java.util.List;
import java.util.function.Function;

/** One conjunct of a scan's filter, pushed down into the scan. */
record Conjunct(Expr expression, List<Column> inputs, RowFilter filter) implements Sieve {
  static Sieve of(Expr expression) {
    List<Column> inputs = expression.columns().distinct().toList();
    return new Conjunct(expression, inputs, RowFilter.compile(expression, inputs));
  }

  @Override
  public boolean mayPass(Function<Column, Bounds> bounds) {
    return Outcomes.of(expression, bounds).mayBeTrue();
  }

  @Override
  public boolean allPass(Function<Column, Bounds> bounds) {
    return Outcomes.of(expression, bounds).alwaysTrue();
  }

  @Override
  public int narrow(Batch page, int[] rows, int count) {
    return filter.narrow(page, rows, count);
  }
}
