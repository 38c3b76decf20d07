package io.stowage.sql.rewrite.column;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.sql.rewrite.draft.DraftPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Puts a constant in place of a column that always holds it, so that {@code FROM t, (SELECT 5 AS n)
 * p WHERE t.k > p.n} filters the scan of t. The column stops being constant where a join pads it.
 */
public final class PropagateConstants {
  private PropagateConstants() {}

  public static DraftPlan apply(DraftPlan root) {
    return propagate(root, new HashMap<>());
  }

  /** Adds to {@code constants} the columns that have one value in all the rows of the node. */
  private static DraftPlan propagate(DraftPlan original, Map<Column, Literal> constants) {
    DraftPlan node = original.mapInputs(input -> propagate(input, constants));
    UnaryOperator<Expr> inlined =
        expr ->
            constants.isEmpty()
                ? expr
                : expr.substitute(c -> constants.containsKey(c) ? constants.get(c) : c);
    return switch (node.operator()) {
      case Filter filter -> node.with(new Filter(inlined.apply(filter.condition())));
      case Project project -> {
        List<Assignment> assignments = new ArrayList<>();
        for (Assignment assignment : project.assignments()) {
          Expr value = inlined.apply(assignment.value());
          if (value instanceof Literal literal) {
            constants.put(assignment.column(), literal);
          }
          // A copy stays one, or an aggregate's key would be computed again above it.
          assignments.add(
              assignment.value() instanceof Column
                  ? assignment
                  : new Assignment(assignment.column(), value));
        }
        yield node.with(new Project(assignments));
      }
      case Join join -> {
        Expr residual = inlined.apply(join.residual());
        for (JoinSide side : JoinSide.values()) {
          if (join.kind().pads(side)) {
            constants.keySet().removeIf(node.input(side).visible()::contains);
          }
        }
        yield DraftPlan.join(join.kind(), join.keys(), residual, node.inputs());
      }
      case Scan _,
          MaterializedScan _,
          Values _,
          GenerateSeries _,
          RecursiveRows _,
          Expand _,
          Unnest _,
          Aggregate _,
          Window _,
          Limit _,
          UnionAll _,
          ResultSink _,
          LogicalWrite _ ->
          node;
    };
  }
}
