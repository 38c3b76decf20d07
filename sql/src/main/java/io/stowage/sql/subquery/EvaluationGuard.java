package io.stowage.sql.subquery;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.sql.rewrite.scalar.RuntimeErrorRisk;
import io.stowage.sql.typing.ConditionalFunctions;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which a part of an expression is evaluated. In {@code CASE WHEN a THEN x
 * WHEN b THEN y END}, the conditions for y are that a is not true, and then that b is. The
 * conditions are built so that they are never NULL.
 */
final class EvaluationGuard {
  static final EvaluationGuard NONE = new EvaluationGuard(null, Literal.TRUE);

  private final @Nullable EvaluationGuard earlier;
  private final Expr last;

  private EvaluationGuard(@Nullable EvaluationGuard earlier, Expr last) {
    this.earlier = earlier;
    this.last = last;
  }

  EvaluationGuard whereTrue(Expr condition) {
    return new EvaluationGuard(this, ConditionalFunctions.coalesce(condition, Literal.FALSE));
  }

  EvaluationGuard whereNotTrue(Expr condition) {
    return new EvaluationGuard(
        this, ConditionalFunctions.not(ConditionalFunctions.coalesce(condition, Literal.FALSE)));
  }

  boolean isEmpty() {
    return earlier == null;
  }

  /** In the order in which they must be tested, since one may guard the next. */
  List<Expr> conditions() {
    List<Expr> conditions = new ArrayList<>();
    for (EvaluationGuard guard = this; guard.earlier != null; guard = guard.earlier) {
      conditions.add(guard.last);
    }
    return conditions.reversed();
  }

  /** Whether this guard was made by adding conditions to another, or is that one. */
  boolean narrows(EvaluationGuard other) {
    EvaluationGuard guard = this;
    while (!guard.equals(other) && guard.earlier != null) {
      guard = guard.earlier;
    }
    return guard.equals(other);
  }

  /** An expression that is NULL, and so cannot fail, for the rows that the guard excludes. */
  Expr protect(Expr value) {
    return isEmpty() || RuntimeErrorRisk.of(value) == RuntimeErrorRisk.NONE
        ? value
        : ConditionalFunctions.when(Expr.and(conditions()), value);
  }
}
