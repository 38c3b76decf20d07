package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.List;
import java.util.stream.Stream;

/** A tree of logical operators. */
public record LogicalPlan(LogicalOperator operator, List<LogicalPlan> inputs) {
  public LogicalPlan {
    inputs = List.copyOf(inputs);
  }

  public static LogicalPlan of(LogicalOperator operator, LogicalPlan... inputs) {
    return new LogicalPlan(operator, List.of(inputs));
  }

  /** The first input. */
  public LogicalPlan input() {
    return inputs.getFirst();
  }

  public boolean isInnerJoin() {
    return operator instanceof Join join && join.kind() == JoinKind.INNER;
  }

  public List<Column> columns() {
    RowSizeAndCancellationGuard.checkCancelled();
    return operator.columns(LazyMappedList.map(inputs, LogicalPlan::columns));
  }

  /** This node and all below it, parents first. */
  public Stream<LogicalPlan> nodes() {
    return Stream.concat(Stream.of(this), inputs.stream().flatMap(LogicalPlan::nodes));
  }
}
