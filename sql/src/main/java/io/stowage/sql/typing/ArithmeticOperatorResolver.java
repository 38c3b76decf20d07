package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import java.util.List;
import java.util.regex.Pattern;

/** The arithmetic operators, on numbers and on time. */
final class ArithmeticOperatorResolver {
  private static final Pattern DATE = Pattern.compile("^\\s*\\d+[-/]\\d+[-/]\\d");

  private ArithmeticOperatorResolver() {}

  static void define(FunctionRegistry table) {
    table.term(
        "+",
        1,
        2,
        a -> a.size() == 1 ? a.decimalResult(a.number(0), Math::max) : add(withIntervals(a)));
    table.term("-", 1, 2, a -> a.size() == 1 ? negate(a) : subtract(withIntervals(a)));
    table.term("*", 2, 2, ArithmeticOperatorResolver::multiply);
    table.term("/", 2, 2, ArithmeticOperatorResolver::divide);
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

  /**
   * A quoted string beside an INTERVAL is one too, as in PostgreSQL. One that begins as a date, and
   * so is an error there, is left to be read as a TIMESTAMP.
   */
  private static FunctionArguments withIntervals(FunctionArguments a) {
    if (a.terms().stream().noneMatch(BoundExpression.Interval.class::isInstance)) {
      return a;
    }
    return new FunctionArguments(
        a.function(),
        a.terms().stream()
            .map(
                term ->
                    term instanceof BoundExpression.Untyped untyped
                            && untyped.text().filter(DATE.asPredicate().negate()).isPresent()
                        ? IntervalArithmetic.require(term)
                        : term)
            .toList());
  }

  private static BoundExpression add(FunctionArguments a) {
    int time =
        isTime(a.get(0)) || !(isTime(a.get(1)) || a.get(1) instanceof BoundExpression.Interval)
            ? 0
            : 1;
    BoundExpression other = a.get(1 - time);
    if (a.get(0) instanceof BoundExpression.Interval left
        && a.get(1) instanceof BoundExpression.Interval right) {
      return IntervalArithmetic.plus(left, right);
    }
    if (a.get(time) instanceof BoundExpression.Interval interval) {
      return BoundExpression.of(IntervalArithmetic.after(a.moment(1 - time), interval));
    }
    if (!isTime(a.get(time))) {
      return numbers(ScalarFunction.ADD, a);
    }
    if (a.get(time).is(Kind.DATE) && !(other instanceof BoundExpression.Interval)) {
      return BoundExpression.of(
          FunctionCall.of(
              ScalarFunction.ADD_DAYS, DataType.DATE, a.time(time), a.integer(1 - time)));
    }
    return BoundExpression.of(
        IntervalArithmetic.after(
            a.moment(time), IntervalArithmetic.of(other).orElseThrow(a::mismatch)));
  }

  private static BoundExpression subtract(FunctionArguments a) {
    if (a.get(1) instanceof BoundExpression.Interval interval) {
      return add(
          new FunctionArguments(
              "-", List.of(a.get(0), interval.map(ArithmeticOperatorResolver::negate))));
    }
    if (!isTime(a.get(0)) && !isTime(a.get(1))) {
      return numbers(ScalarFunction.SUBTRACT, a);
    }
    List<Expr> pair = a.pair();
    if (pair.stream().allMatch(side -> side.type().kind() == Kind.DATE)) {
      return BoundExpression.of(
          new FunctionCall(ScalarFunction.DIFFERENCE, pair, DataType.INTEGER));
    }
    if (a.get(0).is(Kind.DATE) && TypeCoercion.isNumber(pair.getLast().type())) {
      return BoundExpression.of(
          FunctionCall.of(ScalarFunction.ADD_DAYS, DataType.DATE, a.time(0), negate(a.integer(1))));
    }
    return IntervalArithmetic.ofDifference(
        new FunctionCall(ScalarFunction.DIFFERENCE, a.moments(0, 1), DataType.BIGINT));
  }

  private static BoundExpression multiply(FunctionArguments a) {
    for (int side = 0; side < 2; side++) {
      if (a.get(side) instanceof BoundExpression.Interval interval) {
        // Months take no fraction, but a NUMERIC without a scale may well hold whole numbers.
        boolean mustBeWhole = interval.hasMonths() && a.get(1 - side).detail().mayBeWhole();
        return IntervalArithmetic.scaled(
            interval,
            ScalarFunction.MULTIPLY,
            mustBeWhole ? a.integer(1 - side) : a.number(1 - side));
      }
    }
    return numbers(ScalarFunction.MULTIPLY, a);
  }

  private static BoundExpression divide(FunctionArguments a) {
    return a.get(0) instanceof BoundExpression.Interval interval
        ? IntervalArithmetic.scaled(interval, ScalarFunction.DIVIDE, a.real(1))
        : numbers(ScalarFunction.DIVIDE, a);
  }

  private static BoundExpression negate(FunctionArguments a) {
    return a.get(0) instanceof BoundExpression.Interval interval
        ? interval.map(ArithmeticOperatorResolver::negate)
        : a.get(0).detail() == TypeDetail.Simple.WIDE_LITERAL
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

  private static boolean isTime(BoundExpression term) {
    return term.is(Kind.DATE) || term.is(Kind.TIMESTAMP) || term.is(Kind.TIMESTAMPTZ);
  }
}
