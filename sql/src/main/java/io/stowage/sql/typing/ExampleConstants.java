package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.type.Value;
import java.util.function.Supplier;

/**
 * A statement is described with NULLs for its parameters, but {@code date_trunc($1, at)} and {@code
 * ntile($1)} check their constants while they are bound. So there an example, which gives the same
 * types, takes the NULL's place.
 */
public final class ExampleConstants {
  private static final ScopedValue<Boolean> DESCRIBING = ScopedValue.newInstance();

  private ExampleConstants() {}

  /** Binds a statement for its types alone. The plan must not be run. */
  public static <T> T describing(Supplier<T> binding) {
    return ScopedValue.where(DESCRIBING, true).call(binding::get);
  }

  public static boolean areUsed() {
    return DESCRIBING.isBound();
  }

  /** Whether an example is to stand for this constant. */
  public static boolean standIn(Expr constant) {
    return areUsed() && constant instanceof Literal literal && literal.value().equals(Value.NULL);
  }
}
