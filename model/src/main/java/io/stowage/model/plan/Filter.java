package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import java.util.List;

/** Keeps the rows for which a condition is true. */
public record Filter(Expr condition) implements LogicalOperator, PhysicalOperator {
  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return inputs.getFirst();
  }
}
