package io.stowage.model.expr;

/** The aggregate functions. AVG and STDDEV are rewritten in terms of these. */
public enum AggregateFunction {
  /** Counts rows, or with an argument the values that are not NULL. */
  COUNT,
  /**
   * DOUBLEs are summed exactly and rounded once, so that the result has the same bits under every
   * plan.
   */
  SUM,
  MIN,
  MAX,
  BOOL_AND,
  BOOL_OR,
  /** Of DOUBLEs. */
  VAR_POP,
  /** Of DOUBLEs. */
  VAR_SAMP
}
