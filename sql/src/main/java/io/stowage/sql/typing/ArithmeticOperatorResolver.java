package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import java.util.List;

/** The arithmetic operators, on numbers. */
final class ArithmeticOperatorResolver {
  private ArithmeticOperatorResolver() {}

  static void define(FunctionRegistry table) {
    table.term(
        "+",
        1,
        2,
        a ->
            a.size() == 1
                ? a.decimalResult(a.number(0), Math::max)
                : numbers(ScalarFunction.ADD, a));
    table.term("-", 1, 2, a -> a.size() == 1 ? negate(a) : numbers(ScalarFunction.SUBTRACT, a));
    table.term("*", 2, 2, a -> numbers(ScalarFunction.MULTIPLY, a));
    table.term("/", 2, 2, a -> numbers(ScalarFunction.DIVIDE, a));
    table.term("%", 2, 2, a -> numbers(ScalarFunction.MODULO, a));
    table.alias("mod", "%");
    table.expr("&", 2, 2, a -> bits(ScalarFunction.BIT_AND, a));
    table.expr("|", 2, 2, a -> bits(ScalarFunction.BIT_OR, a));
    table.expr("#", 2, 2, a -> bits(ScalarFunction.BIT_XOR, a));
    table.expr("<<", 2, 2, a -> shift(ScalarFunction.SHIFT_LEFT, a));
    table.expr(">>", 2, 2, a -> shift(ScalarFunction.SHIFT_RIGHT, a));
  }

  /** One of the five arithmetic functions of two numbers. */
  static Expr numbers(ScalarFunction function, Expr left, Expr right) {
    DataType common = TypeCoercion.ofOperands(left, right).orElseThrow();
    if (common.kind() == Kind.REAL) {
      // A double has so many more bits that rounding twice gives the same result as rounding once.
      return TypeCoercion.to(
          numbers(function, TypeCoercion.to(left, DataType.DOUBLE), right), common);
    }
    if (common.isInteger()) {
      return FunctionCall.of(function, common, left, right);
    }
    if (common.kind() == Kind.DOUBLE) {
      return FunctionCall.of(
          function, common, TypeCoercion.to(left, common), TypeCoercion.to(right, common));
    }
    DataType a = DecimalTypeRules.typeOf(left);
    DataType b = DecimalTypeRules.typeOf(right);
    DataType type =
        switch (function) {
          case MULTIPLY -> DecimalTypeRules.product(a, b);
          case DIVIDE -> DecimalTypeRules.quotient(a, b);
          case MODULO -> common;
          default -> DecimalTypeRules.sum(a, b);
        };
    return FunctionCall.of(function, type, TypeCoercion.to(left, a), TypeCoercion.to(right, b));
  }

  private static BoundExpression numbers(ScalarFunction function, FunctionArguments arguments) {
    List<Expr> pair = arguments.pair();
    if (!pair.stream().map(Expr::type).allMatch(TypeCoercion::isNumber)) {
      throw arguments.mismatch();
    }
    if (function != ScalarFunction.DIVIDE
        && arguments.areNumeric()
        && arguments.terms().stream().anyMatch(t -> t.detail() == TypeDetail.Simple.WIDE_LITERAL)) {
      throw new StowageException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "this needs more than the %d digits of a DECIMAL; cast an operand to DOUBLE"
              .formatted(DataType.MAX_PRECISION));
    }
    Expr result = numbers(function, pair.getFirst(), pair.getLast());
    if (result.type().kind() != Kind.DECIMAL) {
      return arguments.approximateResult(result);
    }
    return switch (function) {
      case DIVIDE ->
          quotient(
              BoundExpression.of(pair.getFirst()).with(arguments.get(0).detail()),
              BoundExpression.of(pair.getLast()).with(arguments.get(1).detail()),
              ((FunctionCall) result).arguments());
      case MULTIPLY -> product(arguments, result);
      default -> arguments.decimalResult(result, Math::max);
    };
  }

  private static BoundExpression quotient(
      BoundExpression dividend, BoundExpression divisor, List<Expr> decimals) {
    // Of a / b * b - a only the error of its rounding is left, and that may vanish.
    boolean mayVanish = dividend.detail().isRounded() && isDifference(dividend.value());
    return new BoundExpression.Typed(
        new FunctionCall(
            mayVanish ? ScalarFunction.ROUNDED_DIVIDE : ScalarFunction.DIVIDE,
            decimals,
            DecimalTypeRules.quotient(dividend, divisor)),
        TypeDetail.Simple.QUOTIENT);
  }

  private static boolean isDifference(Expr number) {
    return number instanceof FunctionCall call
        && (call.function() == ScalarFunction.SUBTRACT
            || (call.function() == ScalarFunction.ABS && isDifference(call.argument(0))));
  }

  /**
   * A total remains one in percent, but its product with a larger number may need all 38 digits.
   */
  private static BoundExpression product(FunctionArguments factors, Expr result) {
    BoundExpression product = factors.decimalResult(result, Integer::sum);
    return product.detail() == TypeDetail.Simple.TOTAL
            && factors.terms().stream().noneMatch(factor -> DecimalTypeRules.isWithin(factor, 3))
        ? BoundExpression.of(result)
        : OpenScaleDecimals.product(product, factors.terms());
  }

  private static BoundExpression negate(FunctionArguments a) {
    return a.get(0).detail() == TypeDetail.Simple.WIDE_LITERAL
        ? a.get(0).map(ArithmeticOperatorResolver::negate)
        : a.decimalResult(negate(a.number(0)), Math::max);
  }

  static Expr negate(Expr number) {
    return FunctionCall.of(ScalarFunction.NEGATE, number.type(), number);
  }

  static Expr complement(Expr whole) {
    return numbers(
        ScalarFunction.BIT_XOR, whole, TypeCoercion.to(LiteralTyping.integer(-1), whole.type()));
  }

  private static Expr bits(ScalarFunction function, FunctionArguments a) {
    return numbers(function, a.integer(0), a.integer(1));
  }

  private static Expr shift(ScalarFunction function, FunctionArguments a) {
    return FunctionCall.of(function, a.integer(0).type(), a.integer(0), a.integer(1));
  }
}
