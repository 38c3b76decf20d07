package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.LogicalPlan;
import java.util.List;

/** A subquery as a function of its parameters. Two are the same only if they are one object. */
final class ParameterizedSubquery {
  final LogicalPlan plan;

  /** The columns that the plan and the answer read, and that the plan does not define. */
  final List<Column> parameters;

  final Answer answer;

  /** How computing the plan's rows can fail. */
  final RuntimeErrorRisk risk;

  /** How the subquery's value is derived from the plan's rows. */
  sealed interface Answer {
    /** An expression over the only row, or over NULLs if there is none. */
    record Scalar(Expr value) implements Answer {}

    /** Whether all the tests hold for some row, in three-valued logic. EXISTS has no tests. */
    record Any(List<Expr> tests) implements Answer {}
  }

  ParameterizedSubquery(
      LogicalPlan plan, List<Column> parameters, Answer answer, RuntimeErrorRisk risk) {
    this.plan = plan;
    this.parameters = parameters;
    this.answer = answer;
    this.risk = risk;
  }
}
