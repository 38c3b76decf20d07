package io.stowage.optimizer.search;

import io.stowage.model.limit.PlanningClock;
import io.stowage.model.limit.RowSizeAndCancellationGuard;

/**
 * Limits how long the search goes on improving a plan. It counts alternatives instead of reading a
 * clock, because the join order, and with it the byte bound, must not depend on how busy the
 * coordinator is. Only a plan whose alternatives are extremely slow to cost meets the {@link
 * PlanningClock}.
 */
public final class SearchBudget {
  /** A job of this cost, four core-seconds, gets the whole budget. Cheaper jobs get a share. */
  private static final double COST_WORTH_EVERYTHING = 4e9;

  private static final double LEAST_SHARE = 0.1;

  /**
   * The first pass must produce a plan, so it may exceed the budget by this many alternatives
   * before it turns greedy.
   */
  private static final long OVERDRAFT = 10_000;

  /** A job is searched once for each shared subplan, and twice over if it has any. */
  private static final int OVERDRAFTS_PER_JOB = 2;

  private final long maxAlternatives;
  private double firstPlanCost;
  private long spent;

  /** A budget of at most this many alternatives. */
  public SearchBudget(long alternatives) {
    this.maxAlternatives = alternatives;
  }

  /** Records the cost of a first plan. A cheap job is not worth a long search. */
  void recordFirstPlanCost(double cost) {
    firstPlanCost += cost;
  }

  /** What the searches of a job have spent and found so far. */
  record Spending(long alternatives, double firstPlanCost) {}

  Spending spending() {
    return new Spending(spent, firstPlanCost);
  }

  void continueFrom(Spending spending) {
    spent = spending.alternatives();
    firstPlanCost = spending.firstPlanCost();
  }

  void spend() {
    RowSizeAndCancellationGuard.checkCancelled();
    spent++;
  }

  public long spent() {
    return spent;
  }

  /**
   * Whether a search that began when {@code spentAtStart} had been spent must now take the first
   * plan that it finds.
   */
  boolean isOverdrawn(long spentAtStart) {
    return spent - spentAtStart - OVERDRAFT > maxAlternatives
        || spent / OVERDRAFTS_PER_JOB - OVERDRAFT > maxAlternatives
        || PlanningClock.isRunningOut();
  }

  /**
   * Whether a pass over the transformed plans, begun when {@code spentAtStart} had been spent, may
   * go on. They can save far more than further join orders do, so a cheap job may spend as much on
   * them as an expensive one.
   */
  boolean allowsTransformations(long spentAtStart) {
    return spent - spentAtStart < maxAlternatives / 2 && !isOverdrawn(spentAtStart);
  }

  public boolean isExhausted() {
    return spent
            > maxAlternatives * Math.clamp(firstPlanCost / COST_WORTH_EVERYTHING, LEAST_SHARE, 1)
        || PlanningClock.isRunningOut();
  }
}
