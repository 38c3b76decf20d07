package io.stowage.optimizer;

import io.stowage.optimizer.cost.Widths;

/**
 * How to plan one job.
 *
 * @param trustContents whether the plan may rely on the tables' contents, such as unique keys. Any
 *     write to those tables then makes the plan stale.
 * @param budget how many alternatives the search may cost for a large job
 */
public record Settings(
    Planner planner, boolean broadcast, boolean trustContents, Widths widths, long budget) {
  public static final Settings DEFAULT =
      new Settings(Planner.AWARE, true, true, Widths.DEFAULT, 10_000);

  public Settings with(Planner other) {
    return new Settings(other, broadcast, trustContents, widths, budget);
  }

  public Settings with(Widths other) {
    return new Settings(planner, broadcast, trustContents, other, budget);
  }

  public Settings withBroadcast(boolean allowed) {
    return new Settings(planner, allowed, trustContents, widths, budget);
  }

  public Settings withBudget(long recipes) {
    return new Settings(planner, broadcast, trustContents, widths, recipes);
  }

  public Settings distrustingContents() {
    return new Settings(planner, broadcast, false, widths, budget);
  }
}
