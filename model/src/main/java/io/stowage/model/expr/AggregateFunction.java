package io.stowage.model.expr;

/** What can be computed over many rows. AVG and STDDEV are expressed through these. */
public enum AggregateFunction {
  /** Rows, or with an argument its values that are not NULL. */
  COUNT,
  /** Of DOUBLEs, the exact sum rounded once, so that it has the same bits under every plan. */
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
