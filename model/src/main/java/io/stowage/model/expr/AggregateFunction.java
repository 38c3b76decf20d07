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
  /** Of integers. The result has the argument's type. */
  BIT_AND,
  /** Of integers. The result has the argument's type. */
  BIT_OR,
  /**
   * Estimates how many different {@linkplain ScalarFunction#KEY_HASH hashes} there are. It is NULL
   * for none.
   */
  APPROX_COUNT_DISTINCT,
  /** Of DOUBLEs. */
  VAR_POP,
  /** Of DOUBLEs. */
  VAR_SAMP,
  /** Of {@linkplain ScalarFunction#DOUBLE_PAIR pairs}, as are the next two. */
  COVAR_POP,
  COVAR_SAMP,
  CORR,
  /**
   * Of {@linkplain ScalarFunction#STRING_AGG_ENTRY entries}, which it joins in the order of their
   * keys.
   */
  STRING_AGG;

  /** Whether the result stays the same if some of the input rows are repeated. */
  public boolean ignoresDuplicates() {
    return switch (this) {
      case MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR, APPROX_COUNT_DISTINCT -> true;
      case COUNT, SUM, VAR_POP, VAR_SAMP, COVAR_POP, COVAR_SAMP, CORR, STRING_AGG -> false;
    };
  }
}
