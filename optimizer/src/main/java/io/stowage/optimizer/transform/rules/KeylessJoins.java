package io.stowage.optimizer.transform.rules;

import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalPlan;
import java.util.stream.Stream;

/** Finds the joins that have no keys. */
final class KeylessJoins {
  private KeylessJoins() {}

  /** Those among the top of a plan and, if that is an inner join, the others of its tree. */
  static Stream<LogicalPlan> in(LogicalPlan plan) {
    if (!(plan.operator() instanceof Join join)) {
      return Stream.empty();
    }
    Stream<LogicalPlan> below =
        plan.inputs().stream()
            .filter(input -> plan.isInnerJoin() && input.isInnerJoin())
            .flatMap(KeylessJoins::in);
    return join.keys().isEmpty() ? Stream.concat(Stream.of(plan), below) : below;
  }
}
