package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.DOUBLE;

import io.stowage.columns.number.DecimalArithmetic;
import io.stowage.columns.number.DecimalPowers;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Declares the SQL functions for rounding, powers, logarithms and trigonometry. */
final class MathFunctionSignatures {
  /** Only a logarithm below 1e-4 has more in PostgreSQL. More would leave no room for sums. */
  private static final int MOST_PLACES_OF_LOG = 20;

  /** A base as near to 1 as 1.0001 makes a logarithm of six whole digits. */
  private static final int MOST_PLACES_OF_BASE = 4;

  /** Statistics takes up to this power of amounts, for which 22 whole digits are too few. */
  private static final int HIGHEST_MOMENT = 4;

  private MathFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    EnumSet.range(ScalarFunction.SQRT, ScalarFunction.ATAN)
        .forEach(f -> table.plain(f, "D", DOUBLE));
    table.term("exp", 1, 1, a -> approximate(ScalarFunction.EXP, a));
    table.term(
        "ln",
        1,
        1,
        a ->
            a.areNumeric() && hasExactLog(a)
                ? exactLog(ScalarFunction.LN, a)
                : approximate(ScalarFunction.LN, a));
    table.term(
        "log10",
        1,
        1,
        a ->
            a.areNumeric() && hasExactLog(a)
                ? ScalarFunctionResolver.call("log", BoundExpression.whole(10), a.get(0))
                : approximate(ScalarFunction.LOG10, a));
    table.term("sqrt", 1, 1, MathFunctionSignatures::sqrt);
    table.term("power", 2, 2, MathFunctionSignatures::power);
    table.plain(ScalarFunction.ATAN2, "DD", DOUBLE);
    table.alias("pow", "power");
    table.term("log", 1, 2, MathFunctionSignatures::log);
    table.expr("pi", 0, 0, _ -> LiteralTyping.real(Math.PI));
    table.expr("radians", 1, 1, a -> perDegree(ScalarFunction.MULTIPLY, a));
    table.expr("degrees", 1, 1, a -> perDegree(ScalarFunction.DIVIDE, a));
    table.term(
        "abs",
        1,
        1,
        a ->
            a.decimalResult(
                FunctionCall.of(ScalarFunction.ABS, a.number(0).type(), a.number(0)), Math::max));
    table.term("sign", 1, 1, a -> a.approximateResult(whole(ScalarFunction.SIGN, a)));
    table.term("ceil", 1, 1, a -> a.approximateResult(whole(ScalarFunction.CEIL, a)));
    table.term("floor", 1, 1, a -> a.approximateResult(whole(ScalarFunction.FLOOR, a)));
    table.alias("ceiling", "ceil");
    table.expr("div", 2, 2, a -> quotient(asNumeric(a, 0, 1)));
    table.expr("width_bucket", 4, 4, MathFunctionSignatures::bucket);
    table.term("round", 1, 2, a -> rounded(ScalarFunction.ROUND, a));
    table.term("trunc", 1, 2, a -> rounded(ScalarFunction.TRUNC, a));
  }

  private static BoundExpression approximate(ScalarFunction function, FunctionArguments a) {
    return a.approximateResult(FunctionCall.of(function, DOUBLE, a.real(0)));
  }

  /** With more places, a number can be so near to 1 that its logarithm would vanish. */
  private static boolean hasExactLog(FunctionArguments a) {
    return a.areExact()
        && a.number(a.size() - 1).type().scale() <= MOST_PLACES_OF_LOG
        && (a.size() == 1 || a.number(0).type().scale() <= MOST_PLACES_OF_BASE);
  }

  private static BoundExpression exactLog(ScalarFunction function, FunctionArguments a) {
    List<Expr> numbers = IntStream.range(0, a.size()).mapToObj(a::decimal).toList();
    // Each place of the number can add one, and so can a base.
    int places =
        Math.min(DecimalPowers.LOG_PLACES + numbers.getLast().type().scale(), MOST_PLACES_OF_LOG)
            + a.size()
            - 1;
    return new BoundExpression.Typed(
        new FunctionCall(function, numbers, DataType.decimal(places + 7, places)),
        new TypeDetail.OpenScale(DecimalPowers.LOG_PLACES, true));
  }

  private static BoundExpression sqrt(FunctionArguments a) {
    if (!a.get(0).is(Kind.DECIMAL)) {
      return approximate(ScalarFunction.SQRT, a);
    }
    int shown = TypeDetail.fewestPlaces(a.get(0));
    return new BoundExpression.Typed(
        FunctionCall.of(
            ScalarFunction.SQRT,
            DecimalTypeRules.root(a.number(0).type()),
            a.number(0),
            LiteralTyping.integer(shown)),
        new TypeDetail.OpenScale(Math.max(shown, DecimalArithmetic.ROOT_PLACES), true));
  }

  /** A small whole power of a DECIMAL is exact, and so is a whole number that is a constant one. */
  private static BoundExpression power(FunctionArguments a) {
    if (!a.areExact() || !a.areNumeric()) {
      return a.approximateResult(
          FunctionCall.of(ScalarFunction.POWER, DOUBLE, a.real(0), a.real(1)));
    }
    DataType base = a.decimal(0).type();
    if (a.number(1) instanceof Literal(Value.Whole(long exponent), _)
        && 0 < exponent
        && exponent <= DecimalTypeRules.EXACT_PLACES / base.precision()) {
      return BoundExpression.of(
          Collections.nCopies((int) exponent, a.decimal(0)).stream()
              .reduce((x, y) -> ArithmeticOperatorResolver.numbers(ScalarFunction.MULTIPLY, x, y))
              .orElseThrow());
    }
    return wholePower(a.number(0), a.number(1))
        .map(BoundExpression::of)
        .or(() -> highPower(a))
        .orElseGet(
            () ->
                a.approximateResult(
                    FunctionCall.of(ScalarFunction.POWER, DOUBLE, a.decimal(0), a.decimal(1))));
  }

  /**
   * Such as {@code (1 + rate) ^ 360}, which PostgreSQL rounds to 16 places. That of a whole number,
   * or of a large constant, would overflow.
   */
  private static Optional<BoundExpression> highPower(FunctionArguments a) {
    DataType type = DataType.decimal(DataType.MAX_PRECISION, DecimalTypeRules.USUAL_PLACES);
    int places = a.decimal(0).type().scale();
    double base = LiteralTyping.exact(a.number(0)).orElse(BigDecimal.ONE).abs().doubleValue();
    return LiteralTyping.exact(a.number(1))
        .filter(n -> n.stripTrailingZeros().scale() <= 0)
        .filter(
            n ->
                HIGHEST_MOMENT < n.doubleValue()
                    && n.doubleValue() <= DecimalPowers.LARGEST_EXACT_EXPONENT)
        .filter(_ -> 0 < places && places <= type.scale())
        .filter(n -> Math.pow(base, n.doubleValue()) < Math.pow(10, DecimalTypeRules.whole(type)))
        .map(
            _ ->
                new BoundExpression.Typed(
                    FunctionCall.of(ScalarFunction.POWER, type, a.decimal(0), a.decimal(1)),
                    TypeDetail.Simple.QUOTIENT));
  }

  static boolean isHighPower(Expr number) {
    return number instanceof FunctionCall call
        && call.function() == ScalarFunction.POWER
        && !call.type().isFloatingPoint();
  }

  /**
   * As a floating-point number, it may also be too large for its DECIMAL. The base tells, since a
   * tiny power, which is 0 as a DECIMAL, would underflow as a DOUBLE.
   */
  static Expr realOfHighPower(FunctionCall power, DataType type) {
    Expr real = new FunctionCall(ScalarFunction.POWER, power.arguments(), DOUBLE);
    double exponent = LiteralTyping.exact(power.argument(1)).orElseThrow().doubleValue();
    double largeBase = Math.pow(10, (DecimalTypeRules.whole(power.type()) - 1) / exponent);
    return FunctionCall.of(
        ScalarFunction.CASE,
        type,
        FunctionCall.predicate(
            ScalarFunction.LESS,
            FunctionCall.of(ScalarFunction.ABS, DOUBLE, TypeCoercion.to(power.argument(0), DOUBLE)),
            LiteralTyping.real(largeBase)),
        FunctionCall.of(ScalarFunction.CAST, type, power),
        TypeCoercion.to(real, type));
  }

  /** Such as {@code 2.0 ^ 64}, if a DECIMAL holds it. */
  private static Optional<Expr> wholePower(Expr base, Expr exponent) {
    Predicate<BigDecimal> isWhole = number -> number.stripTrailingZeros().scale() <= 0;
    return LiteralTyping.exact(exponent)
        .filter(isWhole.and(n -> n.signum() >= 0 && n.doubleValue() < 2 * Long.SIZE))
        .flatMap(
            n ->
                LiteralTyping.exact(base)
                    .filter(isWhole)
                    .map(b -> b.toBigInteger().pow(n.intValue())))
        .flatMap(
            power ->
                LiteralTyping.decimalType(power.toString())
                    .map(type -> new Literal(new Value.Exact(new BigDecimal(power)), type)));
  }

  private static BoundExpression log(FunctionArguments a) {
    if (a.size() == 1) {
      return ScalarFunctionResolver.call("log10", a.get(0));
    }
    if (hasExactLog(a)) {
      return exactLog(ScalarFunction.LOG, a);
    }
    Expr result =
        a.areExact()
            ? FunctionCall.of(ScalarFunction.LOG, DOUBLE, a.decimal(0), a.decimal(1))
            : ArithmeticOperatorResolver.numbers(
                ScalarFunction.DIVIDE,
                FunctionCall.of(ScalarFunction.LN, DOUBLE, a.real(1)),
                FunctionCall.of(ScalarFunction.LN, DOUBLE, a.real(0)));
    return BoundExpression.of(result).with(TypeDetail.Simple.APPROXIMATE_NUMERIC);
  }

  /** Only with a number of places does ROUND of a DOUBLE not go to the even neighbour. */
  static Expr roundedAwayFromZero(Expr real) {
    return FunctionCall.of(ScalarFunction.ROUND, DOUBLE, real, LiteralTyping.integer(0));
  }

  private static Expr perDegree(ScalarFunction function, FunctionArguments a) {
    return ArithmeticOperatorResolver.numbers(
        function, a.real(0), LiteralTyping.real(Math.PI / 180));
  }

  /** PostgreSQL has no such functions of integers and takes DOUBLEs, so floor(7) / 2 is 3.5. */
  private static Expr whole(ScalarFunction function, FunctionArguments a) {
    return a.get(0).is(Kind.DECIMAL)
        ? FunctionCall.of(function, DecimalTypeRules.rounded(a.number(0).type(), 0), a.number(0))
        : FunctionCall.of(function, DOUBLE, a.real(0));
  }

  private static BoundExpression rounded(ScalarFunction function, FunctionArguments written) {
    FunctionArguments a =
        written.size() == 2 ? asNumeric(withoutExcessPlaces(written), 0) : written;
    return a.approximateResult(round(function, a));
  }

  /**
   * A driver sends a float's exact value, of some 50 digits. Cutting off those that no DECIMAL
   * holds changes no rounding to fewer places.
   */
  private static FunctionArguments withoutExcessPlaces(FunctionArguments a) {
    if (!(a.get(0) instanceof BoundExpression.Untyped untyped)) {
      return a;
    }
    return new FunctionArguments(
        a.function(), List.of(untyped.rewritten(LiteralTyping::cutToDecimal), a.get(1)));
  }

  /**
   * PostgreSQL has some functions of NUMERICs only, so there a parameter or a quoted number keeps
   * its digits. One that no DECIMAL holds stays a DOUBLE.
   */
  private static FunctionArguments asNumeric(FunctionArguments a, int... indexes) {
    List<BoundExpression> terms = new ArrayList<>(a.terms());
    for (int index : indexes) {
      if (a.get(index) instanceof BoundExpression.Untyped untyped
          && untyped
              .text()
              .map(text -> LiteralTyping.cutFloat(text, 0))
              .filter(text -> LiteralTyping.decimalType(text).isEmpty())
              .isEmpty()) {
        terms.set(index, OpenScaleDecimals.cast(untyped));
      }
    }
    return new FunctionArguments(a.function(), terms);
  }

  private static Expr round(ScalarFunction function, FunctionArguments a) {
    Expr places = a.size() == 1 ? LiteralTyping.integer(0) : a.integer(1);
    Expr number =
        places instanceof Literal(Value.Whole(long count), _)
            ? function == ScalarFunction.ROUND
                ? RoundedDecimals.beforeRounding(a.number(0), count)
                : RoundedDecimals.beforeTruncating(a.number(0), count)
            : a.number(0);
    if (number.type().scale() < a.number(0).type().scale()) {
      return number;
    }
    if (a.size() == 1 && a.get(0).detail() != TypeDetail.Simple.APPROXIMATE_NUMERIC) {
      return whole(
          function, new FunctionArguments(a.function(), List.of(BoundExpression.of(number))));
    }
    if (number.type().isFloatingPoint()) {
      Expr rounded = FunctionCall.of(function, DOUBLE, a.real(0), places);
      // As in PostgreSQL, round(stddev(price), 2) is exact from here on, and shows both places.
      return a.get(0).detail() == TypeDetail.Simple.APPROXIMATE_NUMERIC
              && places instanceof Literal(Value.Whole(long count), _)
              && 0 <= count
              && count <= DataType.FEWEST_ROUNDED_PLACES
          // A direct cast would keep only 15 digits.
          ? TypeCoercion.to(
              Variances.exactText(a.get(0))
                  .filter(_ -> function == ScalarFunction.ROUND)
                  .orElseGet(() -> TypeCoercion.to(rounded, DataType.TEXT)),
              DataType.decimal(DataType.MAX_PRECISION, (int) count))
          : rounded;
    }
    DataType from = DecimalTypeRules.typeOf(number);
    long scale = LiteralTyping.exact(places).map(BigDecimal::longValue).orElse((long) from.scale());
    return FunctionCall.of(
        function, DecimalTypeRules.rounded(from, scale), TypeCoercion.to(number, from), places);
  }

  /** Without its remainder the division is exact, so nothing is rounded up. */
  private static Expr quotient(FunctionArguments a) {
    BoundExpression dividend =
        BoundExpression.of(TypeCoercion.to(a.number(0), DecimalTypeRules.typeOf(a.number(0))));
    BoundExpression multiple =
        ScalarFunctionResolver.call(
            "-", dividend, ScalarFunctionResolver.call("%", dividend, a.get(1)));
    return ScalarFunctionResolver.call(
            "trunc", ScalarFunctionResolver.call("/", multiple, a.get(1)))
        .value();
  }

  /** Bucket 0 is before the first bound, and the one after the last from the second bound on. */
  private static Expr bucket(FunctionArguments a) {
    BoundExpression count = BoundExpression.of(a.integer(3));

    BoundExpression offset =
        ScalarFunctionResolver.call(
            "*", ScalarFunctionResolver.call("-", a.get(0), a.get(1)), count);
    BoundExpression width = ScalarFunctionResolver.call("-", a.get(2), a.get(1));
    BoundExpression before =
        offset.value().type().isFloatingPoint() || width.value().type().isFloatingPoint()
            ? ScalarFunctionResolver.call("floor", ScalarFunctionResolver.call("/", offset, width))
            : ScalarFunctionResolver.call("div", offset, width);
    BoundExpression below =
        ScalarFunctionResolver.call(
            "<",
            ScalarFunctionResolver.call("*", offset, ScalarFunctionResolver.call("sign", width)),
            BoundExpression.whole(0));
    BoundExpression bucket =
        ScalarFunctionResolver.call(
            "case",
            below,
            BoundExpression.whole(-1),
            ScalarFunctionResolver.call(">", before, count),
            count,
            before);
    return FunctionCall.of(
        ScalarFunction.CASE,
        DataType.INTEGER,
        hasNoBuckets(a),
        FunctionCall.of(
            ScalarFunction.REFUSE,
            DataType.INTEGER,
            Literal.text("width_bucket needs a number, finite bounds and a count above zero")),
        TypeCoercion.to(
            ScalarFunctionResolver.call("+", bucket, BoundExpression.whole(1)), DataType.INTEGER));
  }

  private static Expr hasNoBuckets(FunctionArguments a) {
    List<Expr> faults =
        new ArrayList<>(
            List.of(
                ComparisonOperatorResolver.compare(
                    "<=", BoundExpression.of(a.integer(3)), BoundExpression.whole(0))));
    for (int i = 0; i < 3; i++) {
      if (a.get(i).is(Kind.DOUBLE) || a.get(i).is(Kind.REAL)) {
        // NaN sorts above infinity, which only the value may be.
        faults.add(
            ComparisonOperatorResolver.compare(
                i == 0 ? ">" : ">=",
                ScalarFunctionResolver.call("abs", a.get(i)),
                BoundExpression.of(LiteralTyping.real(Double.POSITIVE_INFINITY))));
      }
    }
    return ConditionalFunctionResolver.or(faults);
  }
}
