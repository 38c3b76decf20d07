package io.stowage.sql.rewrite.join;

import static io.stowage.model.expr.ScalarFunction.IS_NULL;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Side;
import io.stowage.sql.rewrite.draft.Node;
import io.stowage.sql.rewrite.scalar.ColumnSet;
import io.stowage.sql.rewrite.scalar.Simplifier;
import java.util.List;

/** Turns {@code LEFT JOIN b ... WHERE b.key IS NULL} into an ANTI join, if nothing else reads b. */
public final class MakeAntiJoin {
  private MakeAntiJoin() {}

  /** Rewrites a node of which operators above read the {@code wanted} columns. */
  public static Node apply(Node node, ColumnSet wanted) {
    if (!(node.operator() instanceof Filter filter)
        || !(node.input().operator() instanceof Join join)
        || join.kind() != JoinKind.LEFT) {
      return node;
    }
    Node right = node.input().input(Side.RIGHT);
    List<Expr> conjuncts = filter.condition().conjuncts();
    List<Expr> others =
        conjuncts.stream().filter(one -> !meansUnmatched(one, join, right)).toList();
    if (others.size() == conjuncts.size() || wanted.plus(others).intersects(right.visible())) {
      return node;
    }
    return Node.join(JoinKind.ANTI, join.keys(), join.residual(), node.input().inputs())
        .filtered(others);
  }

  /** Whether a conjunct is {@code column IS NULL}, for a column that no match has NULL in. */
  private static boolean meansUnmatched(Expr conjunct, Join join, Node right) {
    return conjunct instanceof Call test
        && test.function() == IS_NULL
        && test.argument(0) instanceof Column column
        && right.visible().contains(column)
        && (join.keys().stream().anyMatch(key -> key.right().equals(column) && !key.nullSafe())
            || Simplifier.rejectsNulls(join.residual(), ColumnSet.of(List.of(column)))
            || isMarker(column, right));
  }

  private static boolean isMarker(Column column, Node node) {
    return node.operator() instanceof Project project
        && (project.assignments().contains(new Assignment(column, Literal.TRUE))
            || isMarker(column, node.input()));
  }
}
