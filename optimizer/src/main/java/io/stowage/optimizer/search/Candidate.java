package io.stowage.optimizer.search;

import io.stowage.model.plan.PhysicalPlan;
import java.util.List;
import java.util.stream.Stream;

/** A complete plan for a goal, with its cost. */
public record Candidate(Step step, List<Candidate> inputs, double cost) {

  public PhysicalPlan plan() {
    List<PhysicalPlan> plans = inputs.stream().map(Candidate::plan).toList();
    return new PhysicalPlan(
        step.operator(), plans, step.delivered(plans), step.estimate().measure());
  }

  /** This candidate and all below it. */
  public Stream<Candidate> nodes() {
    return Stream.concat(Stream.of(this), inputs.stream().flatMap(Candidate::nodes));
  }
}
