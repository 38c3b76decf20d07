package io.stowage.sql.typing;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import java.util.List;

/** The arithmetic operators, on numbers and on time. */
final class Arithmetic {
  private Arithmetic() {}

  static void define(Definitions table) {
    table.term("+", 1, 2, a -> a.size() == 1 ? Term.of(a.number(0)) : add(a));
    table.term("-", 1, 2, a -> a.size() == 1 ? negate(a) : subtract(a));
    table.term("*", 2, 2, Arithmetic::multiply);
    table.term("/", 2, 2, Arithmetic::divide);
    table.expr("%", 2, 2, a -> numbers(ScalarFunction.MODULO, a));
    table.alias("mod", "%");
    table.expr("&", 2, 2, a -> bits(ScalarFunction.BIT_AND, a));
    table.expr("|", 2, 2, a -> bits(ScalarFunction.BIT_OR, a));
    table.expr("#", 2, 2, a -> bits(ScalarFunction.BIT_XOR, a));
    table.expr("<<", 2, 2, a -> shift(ScalarFunction.SHIFT_LEFT, a));
    table.expr(">>", 2, 2, a -> shift(ScalarFunction.SHIFT_RIGHT, a));
  }

  /** One of the five arithmetic functions of two numbers. */
  static Expr numbers(ScalarFunction function, Expr left, Expr right) {
    DataType common = Casts.common(left, right).orElseThrow();
    if (common.isInteger()) {
      return Call.of(function, common, left, right);
    }
    if (common.kind() == Kind.DOUBLE) {
      return Call.of(function, common, Casts.to(left, common), Casts.to(right, common));
    }
    DataType a = Decimals.typeOf(left);
    DataType b = Decimals.typeOf(right);
    DataType type =
        switch (function) {
          case MULTIPLY -> Decimals.product(a, b);
          case DIVIDE -> Decimals.quotient(a, b);
          case MODULO -> common;
          default -> Decimals.sum(a, b);
        };
    return Call.of(function, type, Casts.to(left, a), Casts.to(right, b));
  }

  private static Expr numbers(ScalarFunction function, Arguments arguments) {
    List<Expr> pair = arguments.pair();
    if (!pair.stream().map(Expr::type).allMatch(Casts::isNumber)) {
      throw arguments.mismatch();
    }
    return numbers(function, pair.getFirst(), pair.getLast());
  }

  private static Term add(Arguments a) {
    int time = isTime(a.get(0)) || !(isTime(a.get(1)) || a.get(1) instanceof Term.Span) ? 0 : 1;
    Term other = a.get(1 - time);
    if (a.get(0) instanceof Term.Span left && a.get(1) instanceof Term.Span right) {
      return Spans.plus(left, right);
    }
    if (a.get(time) instanceof Term.Span span) {
      return Term.of(Spans.after(a.timestamp(1 - time), span));
    }
    if (!isTime(a.get(time))) {
      return Term.of(numbers(ScalarFunction.ADD, a));
    }
    if (a.get(time).is(Kind.DATE) && !(other instanceof Term.Span)) {
      return Term.of(
          Call.of(ScalarFunction.ADD_DAYS, DataType.DATE, a.time(time), a.integer(1 - time)));
    }
    return Term.of(Spans.after(a.timestamp(time), Spans.of(other).orElseThrow(a::mismatch)));
  }

  private static Term subtract(Arguments a) {
    if (a.get(1) instanceof Term.Span span) {
      return add(new Arguments("-", List.of(a.get(0), span.map(Arithmetic::negate))));
    }
    if (!isTime(a.get(0)) && !isTime(a.get(1))) {
      return Term.of(numbers(ScalarFunction.SUBTRACT, a));
    }
    List<Expr> pair = a.pair();
    if (pair.stream().allMatch(side -> side.type().kind() == Kind.DATE)) {
      return Term.of(new Call(ScalarFunction.DIFFERENCE, pair, DataType.INTEGER));
    }
    if (a.get(0).is(Kind.DATE) && Casts.isNumber(pair.getLast().type())) {
      return Term.of(
          Call.of(ScalarFunction.ADD_DAYS, DataType.DATE, a.time(0), negate(a.integer(1))));
    }
    return Term.Span.ofMicros(
        Call.of(ScalarFunction.DIFFERENCE, DataType.BIGINT, a.timestamp(0), a.timestamp(1)));
  }

  private static Term multiply(Arguments a) {
    for (int side = 0; side < 2; side++) {
      if (a.get(side) instanceof Term.Span span) {
        return Spans.scaled(span, ScalarFunction.MULTIPLY, a.number(1 - side));
      }
    }
    return Term.of(numbers(ScalarFunction.MULTIPLY, a));
  }

  private static Term divide(Arguments a) {
    return a.get(0) instanceof Term.Span span
        ? Spans.scaled(span, ScalarFunction.DIVIDE, a.real(1))
        : Term.of(numbers(ScalarFunction.DIVIDE, a));
  }

  private static Term negate(Arguments a) {
    return a.get(0) instanceof Term.Span span
        ? span.map(Arithmetic::negate)
        : Term.of(negate(a.number(0)));
  }

  static Expr negate(Expr number) {
    return Call.of(ScalarFunction.NEGATE, number.type(), number);
  }

  static Expr complement(Expr whole) {
    return numbers(ScalarFunction.BIT_XOR, whole, Casts.to(Literals.integer(-1), whole.type()));
  }

  private static Expr bits(ScalarFunction function, Arguments a) {
    return numbers(function, a.integer(0), a.integer(1));
  }

  private static Expr shift(ScalarFunction function, Arguments a) {
    return Call.of(function, a.integer(0).type(), a.integer(0), a.integer(1));
  }

  private static boolean isTime(Term term) {
    return term.is(Kind.DATE) || term.is(Kind.TIMESTAMP);
  }
}
