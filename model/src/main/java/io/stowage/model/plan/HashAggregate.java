package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/** Aggregates with a hash table. It needs no input order and delivers none. */
public record HashAggregate(Aggregate aggregate) implements PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return aggregate.columns(inputs);
  }
}
