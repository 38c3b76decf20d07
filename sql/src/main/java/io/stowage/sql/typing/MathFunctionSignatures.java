package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.DOUBLE;
import static io.stowage.model.type.NumericType.PLAIN;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Declares the SQL functions for rounding, powers, logarithms and trigonometry. As in PostgreSQL,
 * one that exists for both DOUBLE and NUMERIC takes integers as DOUBLEs, so {@code floor(7) / 2} is
 * 3.5.
 */
public final class MathFunctionSignatures {
  private MathFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    table.expr("pi", 0, 0, _ -> LiteralTyping.real(Math.PI));
    table.expr("radians", 1, 1, a -> perDegree(ScalarFunction.MULTIPLY, a));
    table.expr("degrees", 1, 1, a -> perDegree(ScalarFunction.DIVIDE, a));

    for (ScalarFunction function :
        List.of(
            ScalarFunction.SIGN,
            ScalarFunction.CEIL,
            ScalarFunction.FLOOR,
            ScalarFunction.SQRT,
            ScalarFunction.EXP,
            ScalarFunction.LN)) {
      table.expr(FunctionRegistry.nameOf(function), 1, 1, a -> numericOrDouble(function, a));
    }
    table.alias("ceiling", "ceil");
    table.expr("power", 2, 2, a -> numericOrDouble(ScalarFunction.POWER, a));
    table.alias("pow", "power");
    table.expr("log10", 1, 1, MathFunctionSignatures::log10);
    table.expr("log", 1, 2, a -> a.size() == 1 ? log10(a) : log(a));
    table.expr("abs", 1, 1, a -> ArithmeticOperatorResolver.unary(ScalarFunction.ABS, a.number(0)));
    table.expr("round", 1, 2, a -> rounded(ScalarFunction.ROUND, a));
    table.expr("trunc", 1, 2, a -> rounded(ScalarFunction.TRUNC, a));
    table.expr(
        "div", 2, 2, a -> FunctionCall.of(ScalarFunction.DIV, PLAIN, a.numeric(0), a.numeric(1)));
    table.expr("width_bucket", 4, 4, MathFunctionSignatures::bucket);
    table.expr("scale", 1, 1, a -> scale(a.numeric(0)));
    table.expr("min_scale", 1, 1, a -> scale(trimScale(a.numeric(0), 0)));
    table.expr("trim_scale", 1, 1, a -> trimScale(a.numeric(0), 0));
  }

  /** A NUMERIC without those trailing zeros that come after so many places. */
  public static Expr trimScale(Expr number, int fewestPlaces) {
    return FunctionCall.of(
        ScalarFunction.TRIM_SCALE, PLAIN, number, LiteralTyping.integer(fewestPlaces));
  }

  private static Expr scale(Expr number) {
    return FunctionCall.of(ScalarFunction.SCALE, DataType.INTEGER, number);
  }

  private static Expr numericOrDouble(ScalarFunction function, FunctionArguments a) {
    return new FunctionCall(function, numericsOrDoubles(a), a.areNumeric() ? PLAIN : DOUBLE);
  }

  private static List<Expr> numericsOrDoubles(FunctionArguments a) {
    return IntStream.range(0, a.size()).mapToObj(a.areNumeric() ? a::numeric : a::real).toList();
  }

  private static Expr log10(FunctionArguments a) {
    return a.areNumeric()
        ? FunctionCall.of(
            ScalarFunction.LOG, PLAIN, LiteralTyping.numeric(BigDecimal.TEN), a.numeric(0))
        : FunctionCall.of(ScalarFunction.LOG10, DOUBLE, a.real(0));
  }

  /** PostgreSQL has it only for NUMERICs. */
  private static Expr log(FunctionArguments a) {
    return a.hasFloatingPoint()
        ? ArithmeticOperatorResolver.numbers(
            ScalarFunction.DIVIDE,
            FunctionCall.of(ScalarFunction.LN, DOUBLE, a.real(1)),
            FunctionCall.of(ScalarFunction.LN, DOUBLE, a.real(0)))
        : FunctionCall.of(ScalarFunction.LOG, PLAIN, a.numeric(0), a.numeric(1));
  }

  private static Expr perDegree(ScalarFunction function, FunctionArguments a) {
    return ArithmeticOperatorResolver.numbers(
        function, a.real(0), LiteralTyping.real(Math.PI / 180));
  }

  /** PostgreSQL takes a number of places only for a NUMERIC. */
  private static Expr rounded(ScalarFunction function, FunctionArguments a) {
    if (a.size() == 1) {
      return numericOrDouble(function, a);
    }
    return a.hasFloatingPoint()
        ? FunctionCall.of(function, DOUBLE, a.real(0), a.integer(1))
        : FunctionCall.of(function, PLAIN, a.numeric(0), a.integer(1));
  }

  private static Expr bucket(FunctionArguments a) {
    List<Expr> arguments =
        new ArrayList<>(
            numericsOrDoubles(new FunctionArguments(a.function(), a.terms().subList(0, 3))));
    arguments.add(TypeCoercion.to(a.integer(3), DataType.INTEGER));
    return new FunctionCall(ScalarFunction.WIDTH_BUCKET, arguments, DataType.INTEGER);
  }
}
