package io.stowage.optimizer.memo;

import io.stowage.model.plan.LogicalOperator;
import java.util.List;

/** One way to compute a group: a logical operator over other groups. */
public record Expression(LogicalOperator operator, List<Group> inputs) {
  public Expression {
    inputs = List.copyOf(inputs);
  }

  /** The first input. */
  public Group input() {
    return inputs.getFirst();
  }
}
