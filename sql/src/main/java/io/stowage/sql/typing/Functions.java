package io.stowage.sql.typing;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.sql.rewrite.scalar.Simplifier;
import java.util.List;

/** Every scalar function and operator that SQL can reach. Nothing else can be called. */
public final class Functions {
  private static final Definitions TABLE = new Definitions();

  static {
    Logic.define(TABLE);
    Comparisons.define(TABLE);
    Arithmetic.define(TABLE);
    MathFunctions.define(TABLE);
    TextFunctions.define(TABLE);
    TimeFunctions.define(TABLE);
  }

  private Functions() {}

  public static boolean exists(String name) {
    return TABLE.find(name).isPresent();
  }

  /** A call with its casts. One of constants is computed now, so that it can serve as a literal. */
  public static Term apply(String name, List<Term> arguments) {
    Arguments call = new Arguments(name, arguments);
    Term result = TABLE.find(name).orElseThrow(call::mismatch).apply(call);
    return result.map(Functions::foldIfConstant);
  }

  /** Whether two constants compare so. */
  public static boolean holds(String comparison, Term left, Term right) {
    return apply(comparison, List.of(left, right)).value().equals(Literal.TRUE);
  }

  private static Expr foldIfConstant(Expr expr) {
    return isConstant(expr) ? Simplifier.value(expr) : expr;
  }

  private static boolean isConstant(Expr expr) {
    return switch (expr) {
      case Literal _ -> true;
      case Column _ -> false;
      case Call call -> call.arguments().reversed().stream().allMatch(Functions::isConstant);
    };
  }
}
