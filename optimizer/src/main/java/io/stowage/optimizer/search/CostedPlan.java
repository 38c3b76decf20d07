package io.stowage.optimizer.search;

import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.PhysicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A complete plan for a goal, with its cost.
 *
 * @param transformations the names of the rules that led from the goal's group to this plan's top
 * @param choices how it was found: one choice if it is the winner of a goal
 */
public record CostedPlan(
    OperatorAlternative step,
    List<CostedPlan> inputs,
    double cost,
    List<String> transformations,
    List<SearchChoice> choices) {
  static CostedPlan of(OperatorAlternative step, List<CostedPlan> inputs) {
    double cost = step.cost();
    List<SearchChoice> choices = new ArrayList<>(inputs.size());
    for (CostedPlan input : inputs) {
      cost += input.cost;
      choices.addAll(input.choices);
    }
    return new CostedPlan(step, inputs, cost, List.of(), choices);
  }

  CostedPlan chosenAs(int source, int position) {
    return new CostedPlan(
        step, inputs, cost, transformations, List.of(new SearchChoice(source, position, choices)));
  }

  CostedPlan proposedBy(String rule) {
    return new CostedPlan(
        step,
        inputs,
        cost,
        Stream.concat(Stream.of(rule), transformations.stream()).toList(),
        choices);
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
