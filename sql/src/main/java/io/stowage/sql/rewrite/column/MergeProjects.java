package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import io.stowage.sql.rewrite.scalar.ProjectionInliner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Merges two adjacent Projects, unless the result would compute a large expression several times.
 */
public final class MergeProjects {
  private MergeProjects() {}

  public static DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Project upper)
        || !(node.input().operator() instanceof Project lower)) {
      return node;
    }
    ProjectionInliner definitions = new ProjectionInliner(lower.assignments());
    if (definitions.repeatsWork(OperatorExpressions.of(upper))) {
      return node;
    }
    List<Assignment> merged = new ArrayList<>(lower.assignments());
    for (Assignment assignment : upper.assignments()) {
      Optional<Expr> inlined = definitions.inline(assignment.value());
      if (inlined.isEmpty()) {
        return node;
      }
      merged.add(new Assignment(assignment.column(), ExpressionSimplifier.value(inlined.get())));
    }
    return node.input().input().extended(merged);
  }
}
