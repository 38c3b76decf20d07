package io.stowage.optimizer.search;

import io.stowage.model.plan.PhysicalPlan;
import java.util.List;
import java.util.stream.Stream;

/** A complete plan for a goal, with its cost. */
public record CostedPlan(OperatorAlternative step, List<CostedPlan> inputs, double cost) {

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
