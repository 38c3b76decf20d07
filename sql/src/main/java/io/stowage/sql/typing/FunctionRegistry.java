package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A table of scalar functions and operators, by their names in SQL. */
final class FunctionRegistry {
  static final int MANY = Integer.MAX_VALUE;

  private final Map<String, Function<FunctionArguments, BoundExpression>> byName = new HashMap<>();

  static String nameOf(ScalarFunction function) {
    return function.name().toLowerCase(Locale.ROOT);
  }

  void term(String name, int fewest, int most, Function<FunctionArguments, BoundExpression> body) {
    byName.put(name, arguments -> body.apply(arguments.requireSize(fewest, most)));
  }

  void expr(String name, int fewest, int most, Function<FunctionArguments, Expr> body) {
    term(name, fewest, most, body.andThen(BoundExpression::of));
  }

  /**
   * A function that SQL knows by its own name, and whose arguments only need their types checked.
   *
   * @param signature a letter for each argument: Text, Integer or Double
   */
  void plain(ScalarFunction function, String signature, DataType result) {
    expr(
        nameOf(function),
        signature.length(),
        signature.length(),
        a -> {
          IntFunction<Expr> argument =
              i ->
                  switch (signature.charAt(i)) {
                    case 'T' -> a.text(i);
                    case 'I' -> a.integer(i);
                    default -> a.real(i);
                  };
          return new FunctionCall(
              function, IntStream.range(0, a.size()).mapToObj(argument).toList(), result);
        });
  }

  void alias(String name, String original) {
    byName.put(name, find(original).orElseThrow());
  }

  Optional<Function<FunctionArguments, BoundExpression>> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }
}
