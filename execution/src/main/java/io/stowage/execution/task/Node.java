package io.stowage.execution.task;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.Metering;
import java.util.ArrayList;
import java.util.List;

/**
 * A node of a stage's plan with its preorder number, by which tasks name their sources and report
 * their row counts.
 *
 * @param weighed whether the bytes of its output are counted, beside its rows
 * @param end the number after those of all nodes below it
 */
record Node(
    int number,
    int end,
    PhysicalPlan plan,
    List<Column> columns,
    boolean weighed,
    List<Node> inputs) {
  static Node root(PhysicalPlan plan) {
    return of(plan, 0, true);
  }

  private static Node of(PhysicalPlan plan, int number, boolean weighedByReader) {
    List<Node> inputs = new ArrayList<>();
    int next = number + 1;
    for (PhysicalPlan input : plan.inputs()) {
      inputs.add(of(input, next, Metering.weighsInputs(plan.operator())));
      next = inputs.getLast().end();
    }
    List<Column> columns = plan.operator().columns(inputs.stream().map(Node::columns).toList());
    boolean weighed = weighedByReader || Metering.weighsOutput(plan.operator());
    return new Node(number, next, plan, columns, weighed, inputs);
  }

  Node input() {
    return inputs.getFirst();
  }

  List<SortKey> order() {
    return plan.delivered().order();
  }
}
