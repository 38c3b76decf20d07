package io.stowage.sql.planbuilder;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.PlanningMemory;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.sql.lexer.TokenCursor;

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

  private static final int BYTES_PER_STEP = 16;

  private static final int BYTES_PER_CHARACTER = 4;

  /**
   * The views of one statement may take as much as the longest text that can be planned in time.
   */
  private static final long MAX_VIEW_BYTES =
      PlanningMemory.ofTokens(Math.min(TokenCursor.MOST_TOKENS, 500_000));

  private long steps;
  private long viewBytes;

  /** For one use of a view, which is parsed and bound anew. */
  public void spendOnView(int characters, int tokens) {
    viewBytes += (long) BYTES_PER_CHARACTER * characters + PlanningMemory.ofTokens(tokens);
    if (viewBytes > MAX_VIEW_BYTES) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the statement's views are too large, counting each use; make a table of one of them");
    }
    spend(1);
  }

  /** For making or visiting an operator whose rows have so many columns. */
  public void spendOnOperator(int columns) {
    spend(STEPS_PER_OPERATOR + columns);
  }

  public void spend(long count) {
    RowSizeAndCancellationGuard.checkCancelled();
    steps += count;
    PlanningMemory.holdAtLeast(steps * BYTES_PER_STEP + viewBytes);
    if (steps > MAX_STEPS) {
      throw new StowageException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "the query's plan is too large; split it into several jobs");
    }
  }
}
