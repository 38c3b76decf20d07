package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * Aggregates rows whose groups are adjacent, and returns the groups in input order.
 *
 * @param segment the keys by which the input is grouped. If these are not all the keys, each
 *     segment of rows that agree in them is aggregated by hashing, and only the order of the
 *     segments is kept.
 */
public record StreamAggregate(Aggregate aggregate, List<Column> segment)
    implements PhysicalOperator {
  public StreamAggregate {
    segment = List.copyOf(segment);
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return aggregate.columns(inputs);
  }
}
