package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import io.stowage.model.type.DataSize;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A tree of physical operators, each with the properties that the optimizer claims for its output.
 * The claim is also an instruction: an operator that can optionally keep an order, such as a scan
 * of several sorted files, keeps it exactly when the order is claimed.
 */
public record PhysicalPlan(
    PhysicalOperator operator,
    List<PhysicalPlan> inputs,
    DeliveredProperties delivered,
    DataSize estimate) {
  public PhysicalPlan {
    inputs = List.copyOf(inputs);
  }

  /**
   * A node that the optimizer has not planned. It claims nothing, and works on each task's rows.
   */
  public static PhysicalPlan scattered(PhysicalOperator operator, PhysicalPlan... inputs) {
    return new PhysicalPlan(
        operator,
        List.of(inputs),
        new DeliveredProperties(Distribution.SCATTERED, List.of()),
        DataSize.ZERO);
  }

  /** The first input. */
  public PhysicalPlan input() {
    return inputs.getFirst();
  }

  public List<Column> columns() {
    return operator.columns(LazyMappedList.map(inputs, PhysicalPlan::columns));
  }

  public Distribution distribution() {
    return delivered.distribution();
  }

  public PhysicalPlan withInputs(List<PhysicalPlan> replacements) {
    return new PhysicalPlan(operator, replacements, delivered, estimate);
  }

  /**
   * The tree with one node, known by identity, replaced. Untouched subtrees keep their identity.
   */
  @SuppressWarnings("ReferenceEquality")
  public PhysicalPlan replacing(PhysicalPlan node, PhysicalPlan replacement) {
    if (this == node) {
      return replacement;
    }
    List<PhysicalPlan> replaced =
        inputs.stream().map(input -> input.replacing(node, replacement)).toList();
    return IntStream.range(0, inputs.size()).allMatch(i -> replaced.get(i) == inputs.get(i))
        ? this
        : withInputs(replaced);
  }

  /** This node and all below it, parents first. A stage numbers its nodes in this order, from 0. */
  public Stream<PhysicalPlan> nodes() {
    List<PhysicalPlan> nodes = new ArrayList<>();
    addNodesTo(nodes);
    return nodes.stream();
  }

  private void addNodesTo(List<PhysicalPlan> nodes) {
    nodes.add(this);
    for (PhysicalPlan input : inputs) {
      input.addNodesTo(nodes);
    }
  }
}
