package io.stowage.sql.subquery;

import io.stowage.model.expr.Expr;
import io.stowage.model.plan.LogicalPlan;
import java.util.List;
import java.util.stream.Stream;

/** The rows of a plan that an outer row matches: those for which all the conditions are true. */
public record Candidates(LogicalPlan plan, List<Expr> conditions) {
  public Candidates {
    conditions = List.copyOf(conditions);
  }

  public Candidates and(List<Expr> more) {
    return new Candidates(plan, Stream.concat(conditions.stream(), more.stream()).toList());
  }
}
