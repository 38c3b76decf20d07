package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/** The arithmetic operators on dates, times, timestamps and intervals. */
final class DateTimeOperatorResolver {
  private static final Pattern DATE = Pattern.compile("^\\s*\\d+[-/]\\d+[-/]\\d");

  private DateTimeOperatorResolver() {}

  /** The operators on numbers must have been defined. */
  static void define(FunctionRegistry table) {
    overload(table, "+", a -> a.size() == 1 ? a.interval(0) : add(a));
    overload(table, "-", a -> a.size() == 1 ? Intervals.negate(a.interval(0)) : subtract(a));
    overload(table, "*", a -> multiply(a.requireSize(2, 2)));
    overload(table, "/", a -> Intervals.divide(a.requireSize(2, 2).interval(0), a.real(1)));
  }

  private static void overload(
      FunctionRegistry table, String name, Function<FunctionArguments, Expr> body) {
    Function<FunctionArguments, BoundExpression> onNumbers = table.find(name).orElseThrow();
    table.term(
        name,
        1,
        2,
        a ->
            a.terms().stream().anyMatch(term -> rank(term) > 0)
                ? BoundExpression.of(body.apply(a))
                : onNumbers.apply(a));
  }

  /** Of two operands, the one of the higher rank decides what their sum is. */
  private static int rank(BoundExpression term) {
    return isMoment(term) ? 3 : term.is(Kind.TIME) ? 2 : term.is(Kind.INTERVAL) ? 1 : 0;
  }

  private static boolean isMoment(BoundExpression term) {
    return term instanceof BoundExpression.Typed(Expr expr, _) && expr.type().isDateOrTime();
  }

  /**
   * A quoted string beside an INTERVAL is one too, as in PostgreSQL. One that begins as a date, and
   * so is an error there, is read as a TIMESTAMP. So is a parameter beside a constant.
   */
  private static boolean isMoment(BoundExpression term, BoundExpression beside) {
    return isMoment(term)
        || (beside.is(Kind.INTERVAL)
            && term instanceof BoundExpression.Untyped untyped
            && untyped
                .text()
                .map(text -> DATE.matcher(text).find())
                .orElse(untyped.onTyped().isPresent() && beside.isConstant()));
  }

  private static Expr add(FunctionArguments a) {
    int main = rank(a.get(0)) >= rank(a.get(1)) ? 0 : 1;
    int other = 1 - main;
    if (isMoment(a.get(other), a.get(main)) && a.get(main).is(Kind.INTERVAL)) {
      return Intervals.after(a.moment(other), a.interval(main));
    }
    if (a.get(main).is(Kind.DATE) && rank(a.get(other)) == 0) {
      return FunctionCall.of(
          ScalarFunction.ADD_DAYS, DataType.DATE, a.time(main), a.integer(other));
    }
    if (a.get(main).is(Kind.TIME) && a.get(other).is(Kind.TIME)) {
      throw a.mismatch();
    }
    return later(a, main, a.interval(other));
  }

  private static Expr later(FunctionArguments a, int index, Expr interval) {
    if (a.get(index).is(Kind.TIME)) {
      return FunctionCall.of(
          ScalarFunction.ADD_TO_TIME, DataType.TIME, a.timeOfDay(index), interval);
    }
    return isMoment(a.get(index), a.get(1 - index))
        ? Intervals.after(a.moment(index), interval)
        : FunctionCall.of(
            ScalarFunction.INTERVAL_ADD, DataType.INTERVAL, a.interval(index), interval);
  }

  private static Expr subtract(FunctionArguments a) {
    if (a.terms().stream().allMatch(t -> t.is(Kind.TIME) || t instanceof BoundExpression.Untyped)) {
      return Intervals.of(
          Literal.bigint(0), Literal.bigint(0), micros(a.timeOfDay(0), a.timeOfDay(1)));
    }
    if (a.get(0).is(Kind.INTERVAL) || a.get(1).is(Kind.INTERVAL) || a.get(1).is(Kind.TIME)) {
      return later(a, 0, Intervals.negate(a.interval(1)));
    }
    List<Expr> pair = a.pair();
    if (pair.stream().allMatch(side -> side.type().kind() == Kind.DATE)) {
      return new FunctionCall(ScalarFunction.DIFFERENCE, pair, DataType.INTEGER);
    }
    if (a.get(0).is(Kind.DATE) && TypeCoercion.isNumber(pair.getLast().type())) {
      return FunctionCall.of(
          ScalarFunction.ADD_DAYS,
          DataType.DATE,
          a.time(0),
          ArithmeticOperatorResolver.negate(a.integer(1)));
    }
    List<Expr> moments = a.moments(0, 1);
    return FunctionCall.of(
        ScalarFunction.INTERVAL_OF_DIFFERENCE,
        DataType.INTERVAL,
        micros(moments.getFirst(), moments.getLast()));
  }

  private static Expr multiply(FunctionArguments a) {
    int span = rank(a.get(0)) > 0 ? 0 : 1;
    Expr factor = a.number(1 - span);
    return FunctionCall.of(
        ScalarFunction.INTERVAL_MULTIPLY,
        DataType.INTERVAL,
        a.interval(span),
        factor.type().isInteger() ? factor : a.real(1 - span));
  }

  /** The microseconds from one TIMESTAMP, TIMESTAMPTZ or TIME to a later one. */
  static Expr micros(Expr later, Expr earlier) {
    return FunctionCall.of(ScalarFunction.DIFFERENCE, DataType.BIGINT, later, earlier);
  }
}
