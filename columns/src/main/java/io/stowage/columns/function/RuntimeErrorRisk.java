package io.stowage.columns.function;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;

/**
 * Whether evaluating an expression can raise an error. This decides whether a rewrite may evaluate
 * it for rows that it would not have seen in the query as written.
 */
public enum RuntimeErrorRisk {
  /**
   * It cannot fail for any values of its columns. The optimizer moves only such expressions to more
   * rows, since whether a job fails must not depend on an estimate.
   */
  NONE,
  /** It fails only at a limit that ordinary data does not reach, such as the size of a row. */
  NEGLIGIBLE,
  /**
   * It fails only for values at the edge of a type's range. It keeps its place among the conditions
   * on one input, but may move across joins as in PostgreSQL, since {@code a.week = b.week + 52}
   * has to be a join key.
   */
  OVERFLOW,
  /**
   * It can fail for ordinary values, such as a zero divisor or text that is not a number. Any
   * earlier step of the query may be there to prevent that.
   */
  ERROR;

  public static RuntimeErrorRisk of(Expr expr) {
    if (!(expr instanceof FunctionCall call)) {
      return NONE;
    }
    RuntimeErrorRisk worst = FunctionDefinitions.of(call.function()).risk().apply(call);
    for (Expr argument : call.arguments()) {
      worst = worst.or(of(argument));
    }
    return worst;
  }

  /** The greater of two risks. */
  public RuntimeErrorRisk or(RuntimeErrorRisk other) {
    return other.compareTo(this) > 0 ? other : this;
  }

  /** Whether a rewrite must mind it. */
  public boolean matters() {
    return compareTo(NEGLIGIBLE) > 0;
  }
}
