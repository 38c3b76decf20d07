package io.stowage.sql.planbuilder;

import io.stowage.model.plan.LogicalPlan;
import io.stowage.sql.typing.BoundExpression;
import java.util.List;

/**
 * A plan, and what SQL sees as its fields. A constant field stays a constant for as long as it can,
 * so that {@code 'a'} still has no type when it reaches a UNION or an INSERT.
 */
public record RelationPlan(LogicalPlan plan, List<BoundExpression> fields) {
  public RelationPlan {
    fields = List.copyOf(fields);
  }

  public static RelationPlan of(LogicalPlan plan) {
    return new RelationPlan(plan, plan.columns().stream().map(BoundExpression::of).toList());
  }
}
