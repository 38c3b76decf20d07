package io.stowage.optimizer.memo;

import io.stowage.model.plan.LogicalOperator;
import java.util.List;

/** One way to compute a group: a logical operator over other groups. */
public record MemoExpression(LogicalOperator operator, List<MemoGroup> inputs) {
  public MemoExpression {
    inputs = List.copyOf(inputs);
  }

  /** The first input. */
  public MemoGroup input() {
    return inputs.getFirst();
  }
}
