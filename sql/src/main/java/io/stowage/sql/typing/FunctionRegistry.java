package io.stowage.sql.typing;

import io.stowage.columns.function.Signature;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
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

  /** Declares a function by the signature in its definition. */
  void declare(ScalarFunction function, Signature signature) {
    int count = signature.parameters().size();
    expr(
        nameOf(function),
        signature.lastDefault().isPresent() ? count - 1 : count,
        count,
        a ->
            new FunctionCall(
                function,
                IntStream.range(0, count).mapToObj(i -> argument(a, i, signature)).toList(),
                signature.result()));
    signature.aliases().forEach(name -> alias(name, nameOf(function)));
  }

  private static Expr argument(FunctionArguments given, int position, Signature signature) {
    DataType parameter = signature.parameters().get(position);
    if (parameter.equals(DataType.TEXT)) {
      return given.textOr(position, signature.lastDefault().orElse(""));
    }
    return parameter.isInteger() ? given.integer(position) : given.real(position);
  }

  /** Gives a function another body for the calls in which some argument is of this kind. */
  void overload(String name, DataType.Kind kind, Function<FunctionArguments, Expr> body) {
    Function<FunctionArguments, BoundExpression> other = find(name).orElseThrow();
    byName.put(
        name,
        a ->
            a.terms().stream().anyMatch(term -> term.is(kind))
                ? BoundExpression.of(body.apply(a))
                : other.apply(a));
  }

  void alias(String name, String original) {
    byName.put(name, find(original).orElseThrow());
  }

  Optional<Function<FunctionArguments, BoundExpression>> find(String name) {
    return Optional.ofNullable(byName.get(name));
  }
}
