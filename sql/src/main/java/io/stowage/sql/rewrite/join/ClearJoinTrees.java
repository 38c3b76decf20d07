package io.stowage.sql.rewrite.join;

import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.sql.rewrite.draft.Node;
import io.stowage.sql.rewrite.draft.Reads;
import io.stowage.sql.rewrite.scalar.ColumnSet;
import io.stowage.sql.rewrite.scalar.Definitions;
import io.stowage.sql.rewrite.scalar.Risk;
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
public final class ClearJoinTrees {
  private ClearJoinTrees() {}

  public static Node apply(Node node) {
    if (!(node.operator() instanceof Join join) || join.kind() != JoinKind.INNER) {
      return node;
    }
    List<Assignment> lifted = new ArrayList<>();
    List<Node> inputs = new ArrayList<>();
    Expr residual = join.residual();
    for (Node input : node.inputs()) {
      if (input.operator() instanceof Project project && input.input().isJoin(JoinKind.INNER)) {
        residual =
            new Definitions(project.assignments())
                .inline(residual)
                .filter(ClearJoinTrees::isSafe)
                .orElse(residual);
        ColumnSet read =
            ColumnSet.of(Reads.of(new Join(join.kind(), join.keys(), residual, join.output())));
        Map<Boolean, List<Assignment>> byNeed =
            project.assignments().stream()
                .collect(Collectors.partitioningBy(one -> read.contains(one.column())));
        lifted.addAll(byNeed.getOrDefault(false, List.of()));
        inputs.add(compute(byNeed.getOrDefault(true, List.of()), input.input()));
      } else {
        inputs.add(input);
      }
    }
    return Node.join(JoinKind.INNER, join.keys(), residual, inputs).extended(lifted);
  }

  private static Node compute(List<Assignment> assignments, Node tree) {
    List<Assignment> stuck = new ArrayList<>();
    Node extended = tree;
    for (Assignment assignment : assignments) {
      Optional<Node> sunk =
          isSafe(assignment.value()) ? atLeaf(assignment, extended) : Optional.empty();
      extended = sunk.orElse(extended);
      if (sunk.isEmpty()) {
        stuck.add(assignment);
      }
    }
    return extended.extended(stuck);
  }

  private static Optional<Node> atLeaf(Assignment assignment, Node node) {
    if (!node.isJoin(JoinKind.INNER)) {
      return Optional.of(node.extended(List.of(assignment)));
    }
    return node.sideWith(List.of(assignment.value()))
        .flatMap(
            side -> atLeaf(assignment, node.input(side)).map(input -> node.withInput(side, input)));
  }

  private static boolean isSafe(Expr expr) {
    return Risk.of(expr) != Risk.ERROR;
  }
}
