package io.stowage.optimizer.search;

import io.stowage.model.limit.WorkLimits;

/**
 * Limits how long the search goes on improving a plan. It counts alternatives instead of reading a
 * clock, because the join order, and with it the byte bound, must not depend on how busy the
 * coordinator is.
 */
public final class Budget {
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

  private final long recipes;
  private double costAtStake;
  private long spent;

  /** A budget of at most this many alternatives. */
  public Budget(long recipes) {
    this.recipes = recipes;
  }

  /** Records the cost of a first plan. A cheap job is not worth a long search. */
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

  /**
   * Whether a search that began when {@code spentAtStart} had been spent must now take the first
   * plan that it finds.
   */
  boolean isOverdrawn(long spentAtStart) {
    return spent - spentAtStart - OVERDRAFT > recipes
        || spent / OVERDRAFTS_PER_JOB - OVERDRAFT > recipes;
  }

  public boolean isExhausted() {
    return spent > recipes * Math.clamp(costAtStake / COST_WORTH_EVERYTHING, LEAST_SHARE, 1);
  }
}
