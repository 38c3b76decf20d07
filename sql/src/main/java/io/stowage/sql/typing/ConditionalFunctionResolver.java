package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.sql.pgtype.PgBaseType;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * AND, OR, NOT and the IS tests in three-valued logic, and the functions that choose between
 * values: CASE, COALESCE, NULLIF, GREATEST and LEAST.
 */
public final class ConditionalFunctionResolver {
  private ConditionalFunctionResolver() {}

  static void define(FunctionRegistry table) {
    table.expr("and", 1, FunctionRegistry.MANY, a -> Expr.and(conditions(a)));
    table.expr("or", 1, FunctionRegistry.MANY, a -> or(conditions(a)));
    table.expr("not", 1, 1, a -> not(TypeCoercion.condition(a.get(0))));
    table.expr("is null", 1, 1, a -> isNull(presence(a.get(0))));
    table.expr("is not null", 1, 1, a -> isNotNull(presence(a.get(0))));
    table.expr("is true", 1, 1, a -> coalesce(TypeCoercion.condition(a.get(0)), Literal.FALSE));
    table.expr(
        "is false", 1, 1, a -> coalesce(not(TypeCoercion.condition(a.get(0))), Literal.FALSE));
    table.term("case", 3, FunctionRegistry.MANY, ConditionalFunctionResolver::choose);
    table.term("nullif", 2, 2, ConditionalFunctionResolver::nullIf);
    for (ScalarFunction function :
        List.of(ScalarFunction.COALESCE, ScalarFunction.GREATEST, ScalarFunction.LEAST)) {
      table.term(
          FunctionRegistry.nameOf(function), 1, FunctionRegistry.MANY, a -> oneOf(function, a));
    }
  }

  public static Expr or(List<Expr> tests) {
    return tests.size() == 1
        ? tests.getFirst()
        : new FunctionCall(ScalarFunction.OR, tests, DataType.BOOLEAN);
  }

  public static Expr not(Expr test) {
    return FunctionCall.predicate(ScalarFunction.NOT, test);
  }

  public static Expr isNull(Expr value) {
    return FunctionCall.predicate(ScalarFunction.IS_NULL, value);
  }

  public static Expr isNotNull(Expr value) {
    return FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, value);
  }

  public static Expr coalesce(Expr value, Expr fallback) {
    return FunctionCall.of(ScalarFunction.COALESCE, value.type(), value, fallback);
  }

  /** The value where the condition holds, and NULL elsewhere. */
  public static Expr when(Expr condition, Expr value) {
    return FunctionCall.of(
        ScalarFunction.CASE, value.type(), condition, value, Literal.nullOf(value.type()));
  }

  /** The value, or an error about an invalid argument where a condition holds. */
  static Expr unless(Expr fails, String message, Expr value) {
    return FunctionCall.of(
        ScalarFunction.CASE,
        value.type(),
        fails,
        FunctionCall.of(ScalarFunction.REFUSE, value.type(), Literal.text(message)),
        value);
  }

  private static List<Expr> conditions(FunctionArguments arguments) {
    return arguments.terms().stream().map(TypeCoercion::condition).toList();
  }

  private static Expr presence(BoundExpression term) {
    // This use settles no type, so $1 IS NULL OR code = $1 still compares CHARs.
    term.describeAs(PgBaseType.UNKNOWN);
    return term.value();
  }

  private static BoundExpression oneOf(ScalarFunction function, FunctionArguments arguments) {
    Function<List<Expr>, Expr> pick =
        values ->
            values.size() == 1
                ? values.getFirst()
                : new FunctionCall(function, values, values.getFirst().type());
    return TypeCoercion.unified(
        arguments.terms(),
        function == ScalarFunction.COALESCE
            ? pick
            : values -> ComparisonKeys.extreme(values, pick));
  }

  private static BoundExpression choose(FunctionArguments arguments) {
    int last = arguments.size() - 1;
    // As in PostgreSQL, ELSE has the first say in the type.
    List<BoundExpression> results =
        IntStream.concat(IntStream.of(last), IntStream.range(0, last).filter(i -> i % 2 == 1))
            .mapToObj(arguments::get)
            .toList();
    Function<List<Expr>, Expr> pick =
        values -> {
          IntFunction<Expr> argument =
              i ->
                  i % 2 == 1 || i == last
                      ? values.get(i == last ? 0 : i / 2 + 1)
                      : TypeCoercion.condition(arguments.get(i));
          List<Expr> all = IntStream.rangeClosed(0, last).mapToObj(argument).toList();
          return new FunctionCall(ScalarFunction.CASE, all, values.getFirst().type());
        };
    return TypeCoercion.unified(results, pick);
  }

  private static BoundExpression nullIf(FunctionArguments arguments) {
    BoundExpression value = arguments.get(0);
    BoundExpression other = arguments.get(1);
    BoundExpression equal =
        BoundExpression.of(ComparisonOperatorResolver.compare("=", value, other));
    // The result is the value as it was compared, so n / nullif(m, 0.0) keeps its fraction.
    if ((other.is(DataType.Kind.DOUBLE) || other.is(DataType.Kind.REAL))
        && value instanceof BoundExpression.Typed
        && !value.is(DataType.Kind.REAL)) {
      value = BoundExpression.of(TypeCoercion.to(value, DataType.DOUBLE));
    } else if (other.is(DataType.Kind.DECIMAL)
        && value instanceof BoundExpression.Typed(Expr number, _)) {
      value = BoundExpression.of(TypeCoercion.numeric(number)).with(value.detail());
    } else if (other.is(DataType.Kind.TEXT) || value.is(DataType.Kind.TEXT)) {
      value = PaddedText.asOperand(value, other);
    } else if (value instanceof BoundExpression.Untyped
        && other instanceof BoundExpression.Typed(Expr typed, _)) {
      value = BoundExpression.of(TypeCoercion.typedLike(value, typed.type()));
    }
    Expr kept = value.value();
    return BoundExpression.of(
            FunctionCall.of(
                ScalarFunction.CASE, kept.type(), equal.value(), Literal.nullOf(kept.type()), kept))
        .with(value.detail());
  }
}
