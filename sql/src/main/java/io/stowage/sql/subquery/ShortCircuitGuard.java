package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which a part of an expression is evaluated. In {@code CASE WHEN a THEN x
 * WHEN b THEN y END}, the conditions for y are that a is not true, and then that b is. The
 * conditions are built so that they are never NULL.
 */
final class ShortCircuitGuard {
  static final ShortCircuitGuard NONE = new ShortCircuitGuard(null, Literal.TRUE);

  private final @Nullable ShortCircuitGuard earlier;
  private final Expr last;

  private ShortCircuitGuard(@Nullable ShortCircuitGuard earlier, Expr last) {
    this.earlier = earlier;
    this.last = last;
  }

  ShortCircuitGuard whereTrue(Expr condition) {
    return new ShortCircuitGuard(
        this, ConditionalFunctionResolver.coalesce(condition, Literal.FALSE));
  }

  ShortCircuitGuard whereNotTrue(Expr condition) {
    return new ShortCircuitGuard(
        this,
        ConditionalFunctionResolver.not(
            ConditionalFunctionResolver.coalesce(condition, Literal.FALSE)));
  }

  boolean isEmpty() {
    return earlier == null;
  }

  /** In the order in which they must be tested, since one may guard the next. */
  List<Expr> conditions() {
    List<Expr> conditions = new ArrayList<>();
    for (ShortCircuitGuard guard = this; guard.earlier != null; guard = guard.earlier) {
      conditions.add(guard.last);
    }
    return conditions.reversed();
  }

  /** Whether this guard was made by adding conditions to another, or is that one. */
  boolean narrows(ShortCircuitGuard other) {
    ShortCircuitGuard guard = this;
    while (!guard.equals(other) && guard.earlier != null) {
      guard = guard.earlier;
    }
    return guard.equals(other);
  }

  /** An expression that is NULL, and so cannot fail, for the rows that the guard excludes. */
  Expr protect(Expr value) {
    return isEmpty() || !RuntimeErrorRisk.of(value).matters()
        ? value
        : ConditionalFunctionResolver.when(Expr.and(conditions()), value);
  }
}
