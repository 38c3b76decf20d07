package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.DOUBLE;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import java.math.BigDecimal;
import java.util.EnumSet;

/** Declares the SQL functions for rounding, powers, logarithms and trigonometry. */
final class MathFunctions {
  private MathFunctions() {}

  static void define(Definitions table) {
    EnumSet.range(ScalarFunction.SQRT, ScalarFunction.ATAN)
        .forEach(f -> table.plain(f, "D", DOUBLE));
    table.plain(ScalarFunction.POWER, "DD", DOUBLE);
    table.plain(ScalarFunction.ATAN2, "DD", DOUBLE);
    table.alias("pow", "power");
    table.expr("log", 1, 2, MathFunctions::log);
    table.expr("pi", 0, 0, _ -> Literals.real(Math.PI));
    table.expr("radians", 1, 1, a -> perDegree(ScalarFunction.MULTIPLY, a));
    table.expr("degrees", 1, 1, a -> perDegree(ScalarFunction.DIVIDE, a));
    table.expr("abs", 1, 1, a -> Call.of(ScalarFunction.ABS, a.number(0).type(), a.number(0)));
    table.expr("sign", 1, 1, a -> whole(ScalarFunction.SIGN, a));
    table.expr("ceil", 1, 1, a -> whole(ScalarFunction.CEIL, a));
    table.expr("floor", 1, 1, a -> whole(ScalarFunction.FLOOR, a));
    table.alias("ceiling", "ceil");
    table.expr("div", 2, 2, MathFunctions::quotient);
    table.expr("width_bucket", 4, 4, MathFunctions::bucket);
    table.expr("round", 1, 2, a -> round(ScalarFunction.ROUND, a));
    table.expr("trunc", 1, 2, a -> round(ScalarFunction.TRUNC, a));
  }

  private static Expr log(Arguments a) {
    return a.size() == 1
        ? Call.of(ScalarFunction.LOG10, DOUBLE, a.real(0))
        : Arithmetic.numbers(
            ScalarFunction.DIVIDE,
            Call.of(ScalarFunction.LN, DOUBLE, a.real(1)),
            Call.of(ScalarFunction.LN, DOUBLE, a.real(0)));
  }

  private static Expr perDegree(ScalarFunction function, Arguments a) {
    return Arithmetic.numbers(function, a.real(0), Literals.real(Math.PI / 180));
  }

  /** PostgreSQL has no such functions of integers and takes DOUBLEs, so floor(7) / 2 is 3.5. */
  private static Expr whole(ScalarFunction function, Arguments a) {
    return a.get(0).is(Kind.DECIMAL)
        ? Call.of(function, Decimals.rounded(a.number(0).type(), 0), a.number(0))
        : Call.of(function, DOUBLE, a.real(0));
  }

  private static Expr round(ScalarFunction function, Arguments a) {
    if (a.size() == 1) {
      return whole(function, a);
    }
    Expr number = a.number(0);
    Expr places = a.integer(1);
    if (number.type().equals(DOUBLE)) {
      return Call.of(function, DOUBLE, number, places);
    }
    DataType from = Decimals.typeOf(number);
    long scale = Literals.exact(places).map(BigDecimal::longValue).orElse((long) from.scale());
    return Call.of(function, Decimals.rounded(from, scale), Casts.to(number, from), places);
  }

  /** Without its remainder the division is exact, so nothing is rounded up. */
  private static Expr quotient(Arguments a) {
    Term dividend = Term.of(Casts.to(a.number(0), Decimals.typeOf(a.number(0))));
    Term multiple = Functions.call("-", dividend, Functions.call("%", dividend, a.get(1)));
    return Functions.call("trunc", Functions.call("/", multiple, a.get(1))).value();
  }

  /** Bucket 0 is before the first bound, and the one after the last from the second bound on. */
  private static Expr bucket(Arguments a) {
    Term count = Term.of(a.integer(3));
    Term offset = Functions.call("*", Functions.call("-", a.get(0), a.get(1)), count);
    Term width = Functions.call("-", a.get(2), a.get(1));
    Term before =
        offset.is(Kind.DOUBLE) || width.is(Kind.DOUBLE)
            ? Functions.call("floor", Functions.call("/", offset, width))
            : Functions.call("div", offset, width);
    Term below =
        Functions.call(
            "<", Functions.call("*", offset, Functions.call("sign", width)), Term.whole(0));
    Term bucket =
        Functions.call(
            "case", below, Term.whole(-1), Functions.call(">", before, count), count, before);
    return Casts.to(Functions.call("+", bucket, Term.whole(1)), DataType.INTEGER);
  }
}
