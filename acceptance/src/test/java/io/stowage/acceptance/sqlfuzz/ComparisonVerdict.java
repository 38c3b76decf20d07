package io.stowage.acceptance.sqlfuzz;

/** The result of comparing Stowage's answer to a query with the reference database's. */
enum ComparisonVerdict {
  RIGHT,
  /**
   * The query lets either system choose among equal NUMERICs, such as 1.5 and 1.50 in one group,
   * and the answers differ in nothing but trailing zeros.
   */
  RIGHT_BY_ANOTHER_CHOICE,
  /** PostgreSQL gave another answer to a query with grouping sets, but DuckDB gave ours. */
  RIGHT_BY_DUCKDB,
  /**
   * PostgreSQL gave another answer to a query with grouping sets, but gave ours when it was asked
   * again with its planner's reasoning about equal columns disabled.
   */
  RIGHT_BY_PLAIN_POSTGRES,
  /** PostgreSQL raised an error, so the query is not counted. */
  DISCARDED,
  /** Stowage said that it does not support the query. */
  REFUSED,
  WRONG_ANSWER,
  FALSE_ERROR,
  /**
   * Stowage hit an internal error, even if the job then fell back to the naive plan and the client
   * noticed nothing.
   */
  INTERNAL_ERROR,
  SLOW_PLAN;

  boolean isFailure() {
    return compareTo(WRONG_ANSWER) >= 0;
  }
}
