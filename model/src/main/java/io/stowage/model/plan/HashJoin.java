package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import java.util.List;

/**
 * Builds a hash table from one input and probes it with the other. Without keys it is a nested-loop
 * join. It can preserve the order of the probe side, unless it must track which build rows matched.
 */
public record HashJoin(Join join, JoinSide build) implements PhysicalJoin {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return join.output();
  }
}
