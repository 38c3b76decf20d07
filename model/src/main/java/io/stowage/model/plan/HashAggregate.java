package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/** Aggregates rows that come in any order, and returns groups in none. */
public record HashAggregate(Aggregate aggregate) implements PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return aggregate.columns(inputs);
  }
}
