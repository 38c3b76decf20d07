package io.stowage.sql.planbuilder;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * Bounds the work of building one statement's plan. It counts steps and not time, so that a
 * statement is either always planned or always refused. A short text can ask for a huge plan: each
 * of a chain of correlated WITH queries may read the one before it twice, and each of a thousand
 * subqueries in a select list passes on the results of those before it.
 */
public final class PlanBuildingBudget {
  /** A step is about the work of passing one column through one operator. */
  private static final long MAX_STEPS = 3_000_000;

  private static final int STEPS_PER_OPERATOR = 20;

  private long steps;

  /** For making or visiting an operator whose rows have so many columns. */
  public void spendOnOperator(int columns) {
    spend(STEPS_PER_OPERATOR + columns);
  }

  public void spend(long count) {
    steps += count;
    if (steps > MAX_STEPS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query's plan is too large; split it into several jobs");
    }
  }
}
