package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * Moves rows between tasks. If its plan node claims an order, each receiver merges the sorted
 * streams of its senders. Otherwise it reads one sender after another.
 */
public record Exchange(ExchangeKind movement) implements PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
