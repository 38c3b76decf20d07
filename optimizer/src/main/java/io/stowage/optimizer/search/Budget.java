package io.stowage.optimizer.search;

import java.util.function.BooleanSupplier;

/**
 * How long the search may go on improving a plan. It counts recipes, so that the same job gets the
 * same plan on any machine; the clock is only a backstop.
 */
public final class Budget {
  private static final int RECIPES_BETWEEN_CLOCK_READINGS = 256;

  private final long recipes;
  private final BooleanSupplier late;
  private long spent;
  private boolean exhausted;

  /** A budget of so many recipes, which also ends once {@code late} says so. */
  public Budget(long recipes, BooleanSupplier late) {
    this.recipes = recipes;
    this.late = late;
  }

  void spend() {
    spent++;
    exhausted |=
        spent > recipes || (spent % RECIPES_BETWEEN_CLOCK_READINGS == 0 && late.getAsBoolean());
  }

  public long spent() {
    return spent;
  }

  public boolean isExhausted() {
    return exhausted;
  }
}
