package io.stowage.optimizer.search;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.PhysicalPlan;
import java.util.List;
import java.util.stream.Stream;

/**
 * A complete plan for a goal, with its cost.
 *
 * @param transformations the names of the rules that led from the goal's group to this plan's top
 */
public record CostedPlan(
    OperatorAlternative step, List<CostedPlan> inputs, double cost, List<String> transformations) {

  CostedPlan proposedBy(String rule) {
    return new CostedPlan(
        step, inputs, cost, Stream.concat(Stream.of(rule), transformations.stream()).toList());
  }

  /** The part of the cost that is spent in exchanges. */
  double exchangeCost() {
    double own = step.operator() instanceof Exchange ? step.cost() : 0;
    return own + inputs.stream().mapToDouble(CostedPlan::exchangeCost).sum();
  }

  public PhysicalPlan plan() {
    List<PhysicalPlan> plans = inputs.stream().map(CostedPlan::plan).toList();
    return new PhysicalPlan(
        step.operator(), plans, step.delivered(plans), step.estimate().measure());
  }

  /** This candidate and all below it. */
  public Stream<CostedPlan> nodes() {
    return Stream.concat(Stream.of(this), inputs.stream().flatMap(CostedPlan::nodes));
  }
}
