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
    BoundExpression days = BoundExpression.of(interval.days());
    BoundExpression time = BoundExpression.of(interval.time());
    BoundExpression afterMinus = call("<", months, whole(0));
    BoundExpression timeAfterMinus =
        call("or", call("<", days, whole(0)), call("and", afterMinus, isZero(days)));
    BoundExpression showsTime =
        call("or", call("<>", time, whole(0)), call("and", isZero(months), isZero(days)));
    BoundExpression parts =
        call(
            "concat_ws",
            BoundExpression.text(" "),
            count(call("/", months, whole(12)), "year", NOTHING),
            count(call("%", months, whole(12)), "mon", NOTHING),
            count(days, "day", afterMinus),
            call("case", showsTime, clock(time, timeAfterMinus), NOTHING));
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
    BoundExpression hours = call("/", call("abs", micros), whole(IntervalArithmetic.HOUR));
    Expr rest =
        IntervalArithmetic.after(
            IntervalArithmetic.EPOCH,
            BoundExpression.Interval.ofMicros(
                call("%", call("abs", micros), whole(IntervalArithmetic.HOUR)).value()));
    return call(
        "||",
        sign,
        call(
            "case",
            call("<", hours, whole(10)),
            BoundExpression.text("0"),
            BoundExpression.text("")),
        hours,
        call(
            "substr",
            BoundExpression.of(TypeCoercion.to(rest, DataType.TEXT)),
            whole("1970-01-01 00:".length())));
  }

  private static BoundExpression isZero(BoundExpression count) {
    return call("=", count, whole(0));
  }
}
