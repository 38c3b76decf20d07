package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * Pre-aggregates rows before an exchange. It replaces rows by {@link Aggregate.PartialStates} only
 * while those are smaller, and passes rows through otherwise. So at every moment its output so far
 * has no more bytes than its input so far.
 *
 * @param aggregate the final aggregate, whose states are present
 */
public record PartialAggregate(Aggregate aggregate) implements PhysicalOperator {
  public Aggregate.PartialStates states() {
    return aggregate.states().orElseThrow();
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return Stream.of(aggregate.inputs(), List.of(states().marker()), states().columns())
        .flatMap(List::stream)
        .toList();
  }
}
