package io.stowage.execution.task;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import java.util.ArrayList;
import java.util.List;

/**
 * A node of a stage's plan with its preorder number, by which tasks name their sources and report
 * their row counts.
 *
 * @param countsBytes whether the bytes of its output are counted, beside its rows
 * @param end the number after those of all nodes below it
 */
record NumberedPlanNode(
    int number,
    int end,
    PhysicalPlan plan,
    List<Column> columns,
    boolean countsBytes,
    List<NumberedPlanNode> inputs) {
  static NumberedPlanNode root(PhysicalPlan plan) {
    return of(plan, 0, true);
  }

  private static NumberedPlanNode of(PhysicalPlan plan, int number, boolean weighedByReader) {
    List<NumberedPlanNode> inputs = new ArrayList<>();
    int next = number + 1;
    for (PhysicalPlan input : plan.inputs()) {
      inputs.add(of(input, next, NaiveShuffleMeteringPoints.weighsInputs(plan.operator())));
      next = inputs.getLast().end();
    }
    List<Column> columns =
        plan.operator().columns(inputs.stream().map(NumberedPlanNode::columns).toList());
    boolean weighed = weighedByReader || NaiveShuffleMeteringPoints.weighsOutput(plan.operator());
    return new NumberedPlanNode(number, next, plan, columns, weighed, inputs);
  }

  NumberedPlanNode input() {
    return inputs.getFirst();
  }

  List<SortKey> order() {
    return plan.delivered().order();
  }
}
