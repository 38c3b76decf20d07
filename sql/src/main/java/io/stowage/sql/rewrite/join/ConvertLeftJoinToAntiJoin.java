package io.stowage.sql.rewrite.join;

import static io.stowage.model.expr.ScalarFunction.IS_NULL;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import io.stowage.sql.rewrite.scalar.ExpressionSimplifier;
import java.util.List;

/** Turns {@code LEFT JOIN b ... WHERE b.key IS NULL} into an ANTI join, if nothing else reads b. */
public final class ConvertLeftJoinToAntiJoin {
  private ConvertLeftJoinToAntiJoin() {}

  /** Rewrites a node of which operators above read the {@code wanted} columns. */
  public static DraftPlan apply(DraftPlan node, ColumnIdSet wanted) {
    if (!(node.operator() instanceof Filter filter)
        || !(node.input().operator() instanceof Join join)
        || join.kind() != JoinKind.LEFT) {
      return node;
    }
    DraftPlan right = node.input().input(JoinSide.RIGHT);
    List<Expr> conjuncts = filter.condition().conjuncts();
    List<Expr> others =
        conjuncts.stream().filter(one -> !meansUnmatched(one, join, right)).toList();
    if (others.size() == conjuncts.size() || wanted.plus(others).intersects(right.visible())) {
      return node;
    }
    return DraftPlan.join(JoinKind.ANTI, join.keys(), join.residual(), node.input().inputs())
        .filtered(others);
  }

  /** Whether a conjunct is {@code column IS NULL}, for a column that no match has NULL in. */
  private static boolean meansUnmatched(Expr conjunct, Join join, DraftPlan right) {
    return conjunct instanceof FunctionCall test
        && test.function() == IS_NULL
        && test.argument(0) instanceof Column column
        && right.visible().contains(column)
        && (join.keys().stream().anyMatch(key -> key.right().equals(column) && !key.nullSafe())
            || ExpressionSimplifier.rejectsNulls(join.residual(), ColumnIdSet.of(List.of(column)))
            || isMarker(column, right));
  }

  private static boolean isMarker(Column column, DraftPlan node) {
    return node.operator() instanceof Project project
        && (project.assignments().contains(new Assignment(column, Literal.TRUE))
            || isMarker(column, node.input()));
  }
}
