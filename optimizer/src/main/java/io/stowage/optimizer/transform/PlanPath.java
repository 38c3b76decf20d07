package io.stowage.optimizer.transform;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The way from the top of a plan down to one of its nodes.
 *
 * @param steps the operators that lie above the node, from the top down
 */
public record PlanPath(LogicalPlan top, List<PathStep> steps, LogicalPlan node) {

  /** An operator on a path, and the position of the input in which the path goes on. */
  public record PathStep(LogicalOperator operator, int input) {
    public boolean isJoin() {
      return operator instanceof Join;
    }

    /**
     * Whether the input's columns are returned by a join, as all but a semi join's right ones are.
     */
    public boolean entersReturnedSide() {
      return operator instanceof Join join && !(join.kind().isFilter() && side() == JoinSide.RIGHT);
    }

    /** Whether an outer join may return NULLs in place of one of the input's rows. */
    public boolean entersPaddedSide() {
      return operator instanceof Join join && join.kind().pads(side());
    }

    /** Whether every row of a join is made from one of this input's rows. */
    public boolean entersUnpaddedSide() {
      return entersReturnedSide() && !entersPaddedSide();
    }

    private JoinSide side() {
      return input == 0 ? JoinSide.LEFT : JoinSide.RIGHT;
    }
  }

  /** The paths to the top itself and to every node that allowed steps lead to, parents first. */
  public static List<PlanPath> from(LogicalPlan top, Predicate<PathStep> allowed) {
    List<PlanPath> paths = new ArrayList<>(List.of(new PlanPath(top, List.of(), top)));
    for (int next = 0; next < paths.size(); next++) {
      PlanPath path = paths.get(next);
      for (int i = 0; i < path.node.inputs().size(); i++) {
        PathStep step = new PathStep(path.node.operator(), i);
        if (allowed.test(step)) {
          paths.add(
              new PlanPath(
                  top,
                  Stream.concat(path.steps.stream(), Stream.of(step)).toList(),
                  path.node.inputs().get(i)));
        }
      }
    }
    return paths;
  }

  public boolean passes(Predicate<PathStep> test) {
    return steps.stream().anyMatch(test);
  }

  /** The columns that the operators above the node read, whether from it or from other inputs. */
  public List<Column> columnsRead() {
    return steps.stream()
        .flatMap(step -> LogicalPlanEditor.columnsReadBy(step.operator()).stream())
        .distinct()
        .toList();
  }
}
