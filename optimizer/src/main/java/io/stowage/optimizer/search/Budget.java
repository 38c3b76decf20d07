package io.stowage.optimizer.search;

import io.stowage.model.limit.WorkLimits;

/**
 * How long the search may go on improving a plan. It counts recipes and reads no clock: the join
 * order, and with it the byte bound, must not depend on how busy the coordinator was.
 */
public final class Budget {
  /** A job of this cost, four core-seconds, earns the whole budget. */
  private static final double COST_WORTH_EVERYTHING = 4e9;

  private static final double LEAST_SHARE = 0.1;

  /** A first pass must finish, and so may try this many more recipes before it has to hurry. */
  private static final long OVERDRAFT = 10_000;

  /** A job is searched once for each shared subplan, and twice over if it has any. */
  private static final int OVERDRAFTS_PER_JOB = 2;

  private final long recipes;
  private double costAtStake;
  private long spent;

  /** A budget of at most so many recipes. */
  public Budget(long recipes) {
    this.recipes = recipes;
  }

  /** Takes note of what a first plan costs. A cheap job is not worth a long search. */
  void stake(double cost) {
    costAtStake += cost;
  }

  void spend() {
    WorkLimits.checkCancelled();
    spent++;
  }

  public long spent() {
    return spent;
  }

  /** Whether a search that began when so much was spent must now take any plan that it finds. */
  boolean isOverdrawn(long spentAtStart) {
    return spent - spentAtStart - OVERDRAFT > recipes
        || spent / OVERDRAFTS_PER_JOB - OVERDRAFT > recipes;
  }

  public boolean isExhausted() {
    return spent > recipes * Math.clamp(costAtStake / COST_WORTH_EVERYTHING, LEAST_SHARE, 1);
  }
}
