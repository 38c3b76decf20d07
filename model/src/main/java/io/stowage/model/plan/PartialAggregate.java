package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * Shrinks the input of an aggregate before it moves. It replaces rows by {@link Aggregate.States}
 * only while those weigh less, and passes rows through otherwise: at every moment its output so far
 * weighs no more than its input so far.
 *
 * @param aggregate the aggregate that finishes the work, whose states are present
 */
public record PartialAggregate(Aggregate aggregate) implements PhysicalOperator {
  public Aggregate.States states() {
    return aggregate.states().orElseThrow();
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return Stream.of(aggregate.inputs(), List.of(states().marker()), states().columns())
        .flatMap(List::stream)
        .toList();
  }
}
