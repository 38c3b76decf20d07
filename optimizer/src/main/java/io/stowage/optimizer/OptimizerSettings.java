package io.stowage.optimizer;

import io.stowage.optimizer.cost.ExchangeWidthPolicy;

/**
 * How to plan one job.
 *
 * @param trustContents whether the plan may rely on the tables' contents, such as unique keys. Any
 *     write to those tables then makes the plan stale.
 * @param budget how many alternatives the search may cost for a large job
 */
public record OptimizerSettings(
    PlannerMode planner,
    boolean broadcast,
    boolean trustContents,
    ExchangeWidthPolicy widths,
    long budget) {
  public static final OptimizerSettings DEFAULT =
      new OptimizerSettings(PlannerMode.AWARE, true, true, ExchangeWidthPolicy.DEFAULT, 10_000);

  public OptimizerSettings with(PlannerMode other) {
    return new OptimizerSettings(other, broadcast, trustContents, widths, budget);
  }

  public OptimizerSettings with(ExchangeWidthPolicy other) {
    return new OptimizerSettings(planner, broadcast, trustContents, other, budget);
  }

  public OptimizerSettings withBroadcast(boolean allowed) {
    return new OptimizerSettings(planner, allowed, trustContents, widths, budget);
  }

  public OptimizerSettings withBudget(long alternatives) {
    return new OptimizerSettings(planner, broadcast, trustContents, widths, alternatives);
  }

  public OptimizerSettings distrustingContents() {
    return new OptimizerSettings(planner, broadcast, false, widths, budget);
  }
}
