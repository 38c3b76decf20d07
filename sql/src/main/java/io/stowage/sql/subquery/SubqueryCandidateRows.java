package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.LogicalPlan;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The rows of a subquery that match an outer row: those rows of {@code plan} for which all the
 * conditions are true. Conditions that can raise an error come last, so that all the others guard
 * them.
 */
record SubqueryCandidateRows(LogicalPlan plan, List<Expr> conditions) {
  SubqueryCandidateRows {
    conditions =
        conditions.stream()
            .sorted(Comparator.comparing(c -> RuntimeErrorRisk.of(c).matters()))
            .toList();
  }

  SubqueryCandidateRows and(List<Expr> more) {
    return new SubqueryCandidateRows(
        plan, Stream.concat(conditions.stream(), more.stream()).toList());
  }

  /** Whether it can fail for ordinary values, and not just by an overflow. */
  static boolean canFail(Expr condition) {
    return RuntimeErrorRisk.of(condition) == RuntimeErrorRisk.ERROR;
  }
}
