package io.stowage.sql.rewrite.join;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.rewrite.draft.DraftPlan;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import io.stowage.sql.rewrite.scalar.ColumnIdSet;
import io.stowage.sql.rewrite.scalar.ProjectionInliner;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Removes a Project from between two inner joins, where it would keep the optimizer from reordering
 * them. An expression that the upper join reads moves down to the one input that it is computed
 * from, and the other expressions move above the upper join.
 */
public final class MoveProjectsOutOfJoinTrees {
  private MoveProjectsOutOfJoinTrees() {}

  public static DraftPlan apply(DraftPlan node) {
    if (!(node.operator() instanceof Join join) || join.kind() != JoinKind.INNER) {
      return node;
    }
    List<Assignment> lifted = new ArrayList<>();
    List<DraftPlan> inputs = new ArrayList<>();
    Expr residual = join.residual();
    for (DraftPlan input : node.inputs()) {
      if (input.operator() instanceof Project project && input.input().isJoin(JoinKind.INNER)) {
        residual =
            new ProjectionInliner(project.assignments())
                .inline(residual)
                .filter(MoveProjectsOutOfJoinTrees::isSafe)
                .orElse(residual);
        ColumnIdSet read =
            ColumnIdSet.of(
                OperatorExpressions.of(
                    new Join(join.kind(), join.keys(), residual, join.output())));
        Map<Boolean, List<Assignment>> byNeed =
            project.assignments().stream()
                .collect(Collectors.partitioningBy(one -> read.contains(one.column())));
        lifted.addAll(byNeed.getOrDefault(false, List.of()));
        inputs.add(compute(byNeed.getOrDefault(true, List.of()), input.input()));
      } else {
        inputs.add(input);
      }
    }
    return DraftPlan.join(JoinKind.INNER, join.keys(), residual, inputs).extended(lifted);
  }

  private static DraftPlan compute(List<Assignment> assignments, DraftPlan tree) {
    List<Assignment> stuck = new ArrayList<>();
    DraftPlan extended = tree;
    for (Assignment assignment : assignments) {
      Optional<DraftPlan> sunk =
          isSafe(assignment.value()) ? atLeaf(assignment, extended) : Optional.empty();
      extended = sunk.orElse(extended);
      if (sunk.isEmpty()) {
        stuck.add(assignment);
      }
    }
    return extended.extended(stuck);
  }

  private static Optional<DraftPlan> atLeaf(Assignment assignment, DraftPlan node) {
    if (!node.isJoin(JoinKind.INNER)) {
      return Optional.of(node.extended(List.of(assignment)));
    }
    return node.sideWith(List.of(assignment.value()))
        .flatMap(
            side -> atLeaf(assignment, node.input(side)).map(input -> node.withInput(side, input)));
  }

  private static boolean isSafe(Expr expr) {
    return RuntimeErrorRisk.of(expr) != RuntimeErrorRisk.ERROR;
  }
}
