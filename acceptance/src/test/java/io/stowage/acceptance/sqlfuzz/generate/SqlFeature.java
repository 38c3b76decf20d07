package io.stowage.acceptance.sqlfuzz.generate;

/**
 * A part of SQL. Each query may use only a random few of them, and so uses those often enough to
 * nest them in each other. This is known as swarm testing.
 */
public enum SqlFeature {
  OUTER_JOIN,
  DERIVED_TABLE,
  LATERAL,
  SUBQUERY_IN_SELECT,
  SUBQUERY_IN_WHERE,
  SUBQUERY_IN_ON,
  /** In GROUP BY, HAVING, ORDER BY, VALUES, or the arguments of an aggregate or window. */
  SUBQUERY_ELSEWHERE,
  GROUP_BY,
  GROUPING_SETS,
  WINDOW,
  DISTINCT,
  DISTINCT_ON,
  SET_OPERATION,
  WITH,
  RECURSION,
  LIMIT,
  /** The functions of arrays and jsonb, and those that return rows. */
  NESTED_DATA,
  GUARDED_FAILURE
}
