package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * Moves rows between tasks. It merges what its senders sorted if it claims an order, and otherwise
 * delivers their rows sender by sender.
 */
public record Exchange(Movement movement) implements PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
