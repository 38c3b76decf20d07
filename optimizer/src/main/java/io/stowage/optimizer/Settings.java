package io.stowage.optimizer;

import io.stowage.optimizer.cost.Widths;
import java.time.Duration;

/**
 * How to plan one job.
 *
 * @param trustContents whether the plan may rely on what the rows are, and so go stale with any
 *     write
 * @param budget how many recipes the search may try
 * @param timeLimit the backstop for the budget
 */
public record Settings(
    Planner planner,
    boolean broadcast,
    boolean trustContents,
    Widths widths,
    long budget,
    Duration timeLimit) {
  public static final Settings DEFAULT =
      new Settings(Planner.AWARE, true, true, Widths.DEFAULT, 10_000, Duration.ofMillis(1500));

  public Settings with(Planner other) {
    return new Settings(other, broadcast, trustContents, widths, budget, timeLimit);
  }

  public Settings with(Widths other) {
    return new Settings(planner, broadcast, trustContents, other, budget, timeLimit);
  }

  public Settings withBroadcast(boolean allowed) {
    return new Settings(planner, allowed, trustContents, widths, budget, timeLimit);
  }

  public Settings withBudget(long recipes) {
    return new Settings(planner, broadcast, trustContents, widths, recipes, timeLimit);
  }

  public Settings distrustingContents() {
    return new Settings(planner, broadcast, false, widths, budget, timeLimit);
  }
}
