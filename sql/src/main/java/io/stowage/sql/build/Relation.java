package io.stowage.sql.build;

import io.stowage.model.plan.LogicalPlan;
import io.stowage.sql.typing.Term;
import java.util.List;

/**
 * A plan, and what SQL sees as its fields. A constant field stays a constant for as long as it can,
 * so that {@code 'a'} still has no type when it reaches a UNION or an INSERT.
 */
public record Relation(LogicalPlan plan, List<Term> fields) {
  public Relation {
    fields = List.copyOf(fields);
  }

  public static Relation of(LogicalPlan plan) {
    return new Relation(plan, plan.columns().stream().map(Term::of).toList());
  }
}
