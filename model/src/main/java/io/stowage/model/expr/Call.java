package io.stowage.model.expr;

import io.stowage.model.type.DataType;
import java.util.List;

/** A function applied to arguments that already have the types it takes. */
public record Call(ScalarFunction function, List<Expr> arguments, DataType type) implements Expr {
  public Call {
    arguments = List.copyOf(arguments);
  }

  public static Call of(ScalarFunction function, DataType type, Expr... arguments) {
    return new Call(function, List.of(arguments), type);
  }

  public static Call predicate(ScalarFunction function, Expr... arguments) {
    return of(function, DataType.BOOLEAN, arguments);
  }

  public Expr argument(int index) {
    return arguments.get(index);
  }
}
