package io.stowage.sql.subquery;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * Bounds the work of planning one statement, by counting steps and not time, so that a statement is
 * either always planned or always refused. A short text can ask for a huge plan: each of a chain of
 * correlated WITH queries may read the one before it twice.
 */
final class WorkBudget {
  private static final int MAX_STEPS = 100_000;

  private int steps;

  void spend(int count) {
    steps += count;
    if (steps > MAX_STEPS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query's subqueries need too large a plan; split it into several jobs");
    }
  }
}
