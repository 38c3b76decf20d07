package io.stowage.sql.analyzer;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.subquery.LogicalPlanCopier;
import io.stowage.sql.typing.BoundExpression;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Makes the shared subplans of a recursion, which {@link RecursiveRows} shows. */
record RecursionPlanner(StatementBindingContext context) {
  /** Without {@code rounds}, it stands for rows that the coordinator supplies in each round. */
  MaterializedScan rows(List<Column> shape, Optional<RecursiveRows.Rounds> rounds) {
    return context.shared.apart(
        LogicalPlan.of(new RecursiveRows(shape.stream().map(context.ids::like).toList(), rounds)));
  }

  /** One more read of a subplan. */
  RelationPlan reading(MaterializedScan scan) {
    return RelationPlan.of(LogicalPlanCopier.copy(context.subqueries, LogicalPlan.of(scan)).plan());
  }

  /** A term as a shared subplan, with a column of its own for each output. */
  MaterializedScan term(RelationPlan term) {
    Set<Expr> taken = new HashSet<>();
    List<Project.Assignment> outputs =
        term.fields().stream()
            .map(BoundExpression::value)
            .map(
                value ->
                    value instanceof Column column && taken.add(column)
                        ? Project.Assignment.keep(column)
                        : new Project.Assignment(context.ids.fresh("copy", value.type()), value))
            .toList();
    return context.shared.apart(
        LogicalPlan.of(new Project(outputs), context.decorrelator.decorrelate(term.plan())));
  }
}
