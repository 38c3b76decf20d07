package io.stowage.sql.subquery;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Unnest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Tests a row before a function in FROM can fail for it, as PostgreSQL does. In {@code FROM m,
 * jsonb_array_elements(m.doc) WHERE m.id > (SELECT max(id) FROM done)}, the condition goes below
 * the function. It must get there before its subquery has become a join, which no later rule moves.
 */
record RowFunctionGuards(SubqueryPlaceholders calls) {
  /**
   * Moves into the plan each conjunct that reads only the input of such a function, and takes it
   * from the list.
   */
  LogicalPlan place(List<Expr> conjuncts, LogicalPlan plan) {
    if (!calls.risk(plan).matters()
        || plan.nodes().noneMatch(node -> node.operator() instanceof Unnest)) {
      return plan;
    }
    return place(conjuncts, Set.copyOf(plan.columns()), plan, false);
  }

  /**
   * @param own the columns of the whole plan. Any other is an enclosing query's, and can be read
   *     anywhere.
   * @param feedsFunction whether a function that can fail is computed for the rows of this node
   */
  private LogicalPlan place(
      List<Expr> conjuncts, Set<Column> own, LogicalPlan node, boolean feedsFunction) {
    if (conjuncts.isEmpty()) {
      return node;
    }
    List<LogicalPlan> inputs = new ArrayList<>(node.inputs());
    switch (node.operator()) {
      case Unnest _ ->
          inputs.set(0, place(conjuncts, own, node.input(), computesWhatMayFail(node.input())));
      case Project _ -> inputs.set(0, place(conjuncts, own, node.input(), feedsFunction));
      case Filter _ -> inputs.set(0, place(conjuncts, own, node.input(), false));
      case Join join -> {
        if (!join.kind().pads(JoinSide.LEFT)) {
          inputs.set(
              0, place(conjuncts, own, node.input(), isFailingLateralFunction(inputs.getLast())));
        }
        if (!join.kind().pads(JoinSide.RIGHT) && !join.kind().isFilter()) {
          inputs.set(1, place(conjuncts, own, inputs.getLast(), false));
        }
      }
      default -> {}
    }
    List<Expr> here = List.of();
    if (feedsFunction) {
      Set<Column> present = Set.copyOf(node.columns());
      here =
          conjuncts.stream()
              .filter(
                  conjunct ->
                      calls.reads(conjunct).filter(own::contains).allMatch(present::contains))
              .toList();
      conjuncts.removeAll(here);
    }
    LogicalPlan changed = new LogicalPlan(node.operator(), inputs);
    return here.isEmpty() ? changed : LogicalPlan.of(new Filter(Expr.and(here)), changed);
  }

  private boolean computesWhatMayFail(LogicalPlan plan) {
    return plan.operator() instanceof Project project
        && (project.assignments().stream().anyMatch(one -> calls.risk(one.value()).matters())
            || computesWhatMayFail(plan.input()));
  }

  private boolean isFailingLateralFunction(LogicalPlan right) {
    return !calls.freeColumns(right).isEmpty()
        && calls.risk(right).matters()
        && right.nodes().anyMatch(node -> node.operator() instanceof Unnest);
  }
}
