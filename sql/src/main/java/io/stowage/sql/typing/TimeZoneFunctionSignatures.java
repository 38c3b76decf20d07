package io.stowage.sql.typing;

import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.ZonedCasts;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import java.util.Optional;
import java.util.Set;

/**
 * Declares AT TIME ZONE, and writes the session's zone into the expressions that depend on it. In a
 * Berlin session, {@code t::date} becomes {@code CAST(to_local_time(t, 'Europe/Berlin') AS DATE)}.
 * A plain CAST always works in UTC, so workers need to know nothing of sessions.
 */
public final class TimeZoneFunctionSignatures {
  private static final Set<String> WITHIN_A_DAY =
      SqlToken.words("hour minute second milliseconds microseconds");

  private TimeZoneFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    table.expr(
        "timezone",
        2,
        2,
        a ->
            a.get(1).is(DataType.Kind.TIMESTAMP)
                ? fromLocal(a.timestamp(1), zone(a, 0))
                : toLocal(instant(a, 1), zone(a, 0)));
  }

  static Literal sessionZone() {
    return Literal.text(SqlTimeZone.current().unambiguousName());
  }

  /** A cast between two different types, as the session's zone has it. */
  static Expr cast(Expr value, DataType to) {
    Optional<Expr> day = to.equals(DataType.DATE) ? truncatedDate(value) : Optional.empty();
    if (day.isPresent()) {
      return FunctionCall.of(ScalarFunction.CAST, to, day.get());
    }
    return ZonedCasts.of(value, to, SqlTimeZone.current(), TypeCoercion::to);
  }

  /** How many microseconds a zone's clocks are ahead of UTC at an instant. */
  static Expr offsetAt(Expr instant, Expr zone) {
    return DateTimeOperatorResolver.micros(
        toLocal(instant, zone), FunctionCall.of(ScalarFunction.CAST, DataType.TIMESTAMP, instant));
  }

  /**
   * date_trunc of a TIMESTAMPTZ. An hour that the clocks show twice keeps its offset, while a day
   * starts at midnight whatever the offset was then.
   */
  static Expr truncate(String field, FunctionArguments a) {
    if (a.size() == 2
        && a.get(1).is(DataType.Kind.DATE)
        && !WITHIN_A_DAY.contains(field)
        && !SqlTimeZone.current().hasSkippedADay()) {
      // The zone comes in last, so that subpartitions by the inner part serve every zone.
      return fromLocal(
          FunctionCall.of(
              ScalarFunction.DATE_TRUNC, DataType.TIMESTAMP, Literal.text(field), a.timestamp(1)),
          sessionZone());
    }
    Expr instant = instant(a, 1);
    if (a.size() == 2 && SqlTimeZone.current().isUtc()) {
      return FunctionCall.of(
          ScalarFunction.DATE_TRUNC, DataType.TIMESTAMPTZ, Literal.text(field), instant);
    }
    Expr zone = a.size() == 2 ? sessionZone() : zone(a, 2);
    Expr local = toLocal(instant, zone);
    Expr start =
        FunctionCall.of(ScalarFunction.DATE_TRUNC, DataType.TIMESTAMP, Literal.text(field), local);
    return WITHIN_A_DAY.contains(field)
        ? FunctionCall.of(
            ScalarFunction.ADD_MICROS,
            DataType.TIMESTAMPTZ,
            instant,
            DateTimeOperatorResolver.micros(start, local))
        : fromLocal(start, zone);
  }

  /** If this is the date_trunc of a DATE: the TIMESTAMP that the session's clocks show for it. */
  public static Optional<Expr> truncatedDate(Expr instant) {
    return instant instanceof FunctionCall call
            && call.type().equals(DataType.TIMESTAMPTZ)
            && call.argument(0) instanceof FunctionCall start
            && start.function() == ScalarFunction.DATE_TRUNC
            && start.argument(1) instanceof FunctionCall widened
            && widened.function() == ScalarFunction.CAST
            && widened.argument(0).type().equals(DataType.DATE)
            && call.equals(fromLocal(start, sessionZone()))
            && !SqlTimeZone.current().hasSkippedADay()
        ? Optional.of(start)
        : Optional.empty();
  }

  private static Expr instant(FunctionArguments a, int index) {
    return TypeCoercion.to(
        a.get(index) instanceof BoundExpression.Untyped untyped
            ? untyped.as(DataType.TIMESTAMPTZ)
            : a.moment(index),
        DataType.TIMESTAMPTZ);
  }

  /** A name, which is checked now if it is constant, or a constant INTERVAL east of Greenwich. */
  private static Expr zone(FunctionArguments a, int index) {
    if (a.get(index).is(DataType.Kind.INTERVAL)) {
      String what = "a time zone's INTERVAL";
      long micros =
          LiteralTyping.whole(
                  BoundExpression.of(Intervals.constantMicros(a.get(index), what)), what)
              .orElseThrow(a::mismatch);
      return Literal.text(SqlTimeZone.ofOffset(micros / Interval.MICROS_PER_SECOND).name());
    }
    Expr name = a.text(index);
    return name instanceof Literal(Value.Text(String text), DataType _)
        ? Literal.text(SqlTimeZone.named(text).name())
        : name;
  }

  private static Expr toLocal(Expr instant, Expr zone) {
    return isUtc(zone)
        ? FunctionCall.of(ScalarFunction.CAST, DataType.TIMESTAMP, instant)
        : FunctionCall.of(ScalarFunction.TO_LOCAL_TIME, DataType.TIMESTAMP, instant, zone);
  }

  private static Expr fromLocal(Expr local, Expr zone) {
    return isUtc(zone)
        ? FunctionCall.of(ScalarFunction.CAST, DataType.TIMESTAMPTZ, local)
        : FunctionCall.of(ScalarFunction.FROM_LOCAL_TIME, DataType.TIMESTAMPTZ, local, zone);
  }

  private static boolean isUtc(Expr zone) {
    return zone instanceof Literal(Value.Text(String name), DataType _)
        && SqlTimeZone.named(name).isUtc();
  }
}
