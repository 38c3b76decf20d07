package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import java.util.List;

/** A function applied to arguments that already have the types it takes. */
public record FunctionCall(ScalarFunction function, List<Expr> arguments, DataType type)
    implements Expr {
  public FunctionCall {
    arguments = List.copyOf(arguments);
  }

  public static FunctionCall of(ScalarFunction function, DataType type, Expr... arguments) {
    return new FunctionCall(function, List.of(arguments), type);
  }

  public static FunctionCall predicate(ScalarFunction function, Expr... arguments) {
    return of(function, DataType.BOOLEAN, arguments);
  }

  public Expr argument(int index) {
    return arguments.get(index);
  }
}
