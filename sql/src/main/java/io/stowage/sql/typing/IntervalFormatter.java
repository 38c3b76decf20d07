package io.stowage.sql.typing;

import static io.stowage.sql.typing.BoundExpression.whole;
import static io.stowage.sql.typing.ScalarFunctionResolver.call;

import io.stowage.model.expr.Expr;
import io.stowage.model.type.DataType;

/** Writes an INTERVAL as PostgreSQL does: {@code 1 year 2 mons -3 days -04:05:06.5}. */
final class IntervalFormatter {
  private static final BoundExpression NOTHING = BoundExpression.Untyped.NULL;

  private IntervalFormatter() {}

  static Expr text(BoundExpression.Interval interval) {
    BoundExpression months = BoundExpression.of(interval.months());
    BoundExpression micros = BoundExpression.of(interval.micros());
    BoundExpression days = call("/", micros, whole(IntervalArithmetic.DAY));
    BoundExpression time = call("%", micros, whole(IntervalArithmetic.DAY));
    BoundExpression afterMinus = call("<", months, whole(0));
    BoundExpression showsTime =
        call("or", call("<>", time, whole(0)), call("and", isZero(months), isZero(days)));
    BoundExpression parts =
        call(
            "concat_ws",
            BoundExpression.text(" "),
            count(call("/", months, whole(12)), "year", NOTHING),
            count(call("%", months, whole(12)), "mon", NOTHING),
            count(days, "day", afterMinus),
            call("case", showsTime, clock(time, call("and", afterMinus, isZero(days))), NOTHING));
    return ConditionalFunctionResolver.when(
        ConditionalFunctionResolver.isNotNull(interval.micros()), parts.value());
  }

  /** NULL for none. A positive part gets a plus sign if it follows a negative one. */
  private static BoundExpression count(
      BoundExpression count, String unit, BoundExpression afterMinus) {
    BoundExpression plus =
        call(
            "case",
            call("and", afterMinus, call(">", count, whole(0))),
            BoundExpression.text("+"),
            BoundExpression.text(""));
    BoundExpression name =
        call(
            "case",
            call("=", count, whole(1)),
            BoundExpression.text(" " + unit),
            BoundExpression.text(" " + unit + "s"));
    return call("||", plus, call("nullif", count, whole(0)), name);
  }

  private static BoundExpression clock(BoundExpression micros, BoundExpression afterMinus) {
    BoundExpression sign =
        call(
            "case",
            call("<", micros, whole(0)),
            BoundExpression.text("-"),
            afterMinus,
            BoundExpression.text("+"),
            BoundExpression.text(""));
    Expr moment =
        IntervalArithmetic.after(
            IntervalArithmetic.EPOCH,
            BoundExpression.Interval.ofMicros(call("abs", micros).value()));
    return call(
        "||",
        sign,
        call(
            "split_part",
            BoundExpression.of(TypeCoercion.to(moment, DataType.TEXT)),
            BoundExpression.text(" "),
            whole(2)));
  }

  private static BoundExpression isZero(BoundExpression count) {
    return call("=", count, whole(0));
  }
}
