package io.stowage.model.plan;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.Scheme;
import java.util.List;

/** Which tasks an exchange delivers a row to. */
public sealed interface ExchangeKind {
  /** Sends each row to the one task that {@code keys} route it to. */
  record Repartition(Scheme scheme, List<ColumnOrLiteral> keys) implements ExchangeKind {
    public Repartition {
      keys = List.copyOf(keys);
    }
  }

  /** Sends all rows to a single task. */
  record Gather() implements ExchangeKind {}

  /** Sends every row to every task. A row is transferred only once to each worker. */
  record Broadcast() implements ExchangeKind {}

  /**
   * Keeps the partitioning, but fetches a partition's rows to the worker that runs its task. Only
   * rows that are on another worker move and count as shuffled. The coordinator adds this where no
   * worker holds all the inputs of a task.
   */
  record Align() implements ExchangeKind {}
}
