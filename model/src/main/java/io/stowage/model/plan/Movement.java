package io.stowage.model.plan;

import io.stowage.model.expr.Operand;
import io.stowage.model.layout.Scheme;
import java.util.List;

/** Which tasks an exchange delivers a row to. */
public sealed interface Movement {
  /** To the one task that {@code keys} route it to. */
  record Repartition(Scheme scheme, List<Operand> keys) implements Movement {
    public Repartition {
      keys = List.copyOf(keys);
    }
  }

  /** To the only task. */
  record Gather() implements Movement {}

  /** To every task, and once to each worker. */
  record Broadcast() implements Movement {}

  /**
   * To the task of the interval that it is in already. Only rows on another worker than that task
   * move and count. The job runner adds this where the inputs of a task have no common holder.
   */
  record Align() implements Movement {}
}
