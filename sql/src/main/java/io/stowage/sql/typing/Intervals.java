package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.DataType.Kind;
import io.stowage.model.type.Interval;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import java.util.Optional;

/** Builds expressions of INTERVALs, and reads those that must be constant. */
public final class Intervals {
  private Intervals() {}

  /** A term as an INTERVAL, if it is one, a TIME, or a constant text. */
  static Optional<Expr> from(BoundExpression term) {
    boolean fits =
        term instanceof BoundExpression.Untyped
            || term.is(Kind.INTERVAL)
            || term.is(Kind.TIME)
            || (term.is(Kind.TEXT) && term.isConstant());
    return fits ? Optional.of(TypeCoercion.to(term, DataType.INTERVAL)) : Optional.empty();
  }

  /** Empty for NULL. */
  public static Optional<Interval> constant(BoundExpression term, String what) {
    Expr interval =
        from(term)
            .orElseThrow(
                () ->
                    new StowageException(
                        SqlState.DATATYPE_MISMATCH,
                        "expected an INTERVAL but got %s; to compute one, write n * INTERVAL '1 day'"
                            .formatted(term.typeName())));
    return Optional.of(LiteralTyping.require(interval, what).value())
        .filter(value -> !value.equals(Value.NULL))
        .map(Interval::of);
  }

  /** The length of a constant that has no months, with 24 hours for a day. */
  public static Literal constantMicros(BoundExpression term, String what) {
    Optional<Interval> interval = constant(term, what);
    if (interval.filter(known -> known.months() != 0).isPresent()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an INTERVAL of months or years cannot be used here; use days");
    }
    return interval
        .map(known -> Literal.bigint(known.dayAndTimeMicros()))
        .orElse(Literal.nullOf(DataType.BIGINT));
  }

  /** Whether a day of the calendar may have other than 24 hours for a value of this type. */
  public static boolean hasUnevenDays(DataType type) {
    return type.kind() == Kind.TIMESTAMPTZ && !SqlTimeZone.current().rules().isFixedOffset();
  }

  static Expr of(Expr months, Expr days, Expr micros) {
    return FunctionCall.of(ScalarFunction.MAKE_INTERVAL, DataType.INTERVAL, months, days, micros);
  }

  static Expr months(Expr interval) {
    return FunctionCall.of(ScalarFunction.INTERVAL_MONTHS, DataType.BIGINT, interval);
  }

  static Expr days(Expr interval) {
    return FunctionCall.of(ScalarFunction.INTERVAL_DAYS, DataType.BIGINT, interval);
  }

  /** The microseconds beside the days, which may be more than 24 hours. */
  static Expr micros(Expr interval) {
    return FunctionCall.of(ScalarFunction.INTERVAL_MICROS, DataType.BIGINT, interval);
  }

  static Expr negate(Expr interval) {
    return ScalarFunctionResolver.foldIfConstant(
        FunctionCall.of(
            ScalarFunction.INTERVAL_MULTIPLY, DataType.INTERVAL, interval, Literal.bigint(-1)));
  }

  static Expr divide(Expr interval, Expr divisor) {
    return FunctionCall.of(
        ScalarFunction.INTERVAL_DIVIDE,
        DataType.INTERVAL,
        interval,
        TypeCoercion.to(divisor, DataType.DOUBLE));
  }

  /** A TIMESTAMP or a TIMESTAMPTZ, later by an interval. */
  static Expr after(Expr moment, Expr interval) {
    DataType type = moment.type();
    Optional<Interval> known =
        interval instanceof Literal(Value.Binary value, _)
            ? Optional.of(Interval.of(value))
            : Optional.empty();
    boolean needsZone =
        type.equals(DataType.TIMESTAMPTZ)
            && !SqlTimeZone.current().isUtc()
            && known
                .map(it -> it.months() != 0 || (it.days() != 0 && hasUnevenDays(type)))
                .orElse(true);
    if (!needsZone) {
      return FunctionCall.of(ScalarFunction.ADD_INTERVAL, type, moment, interval);
    }
    Expr later =
        FunctionCall.of(
            ScalarFunction.ADD_IN_ZONE,
            type,
            moment,
            months(interval),
            days(interval),
            TimeZoneFunctionSignatures.sessionZone());
    return known.filter(it -> it.micros() == 0).isPresent()
        ? later
        : FunctionCall.of(ScalarFunction.ADD_MICROS, type, later, micros(interval));
  }

  /** The sum or the average of INTERVALs or TIMEs. */
  static Expr total(
      FunctionArguments a, AggregateFunctionResolver.Accumulator into, boolean isDistinct) {
    Expr interval = a.interval(0);
    Expr counted = isDistinct ? ComparisonKeys.groupable(BoundExpression.of(interval)) : interval;
    Expr sum = into.sum(counted);
    if (isDistinct) {
      // If 1 day and 24 hours are both among them, PostgreSQL takes either. The keys then stand in.
      Expr eachHasOneForm =
          FunctionCall.predicate(
              ScalarFunction.EQUAL,
              into.count(Optional.of(interval)),
              into.count(Optional.of(counted)));
      sum =
          FunctionCall.of(
              ScalarFunction.CASE, DataType.INTERVAL, eachHasOneForm, into.sum(interval), sum);
    }
    // Where the count is 0 the sum is NULL, so this never divides by zero.
    return a.function().equals("sum") ? sum : divide(sum, into.count(Optional.of(counted)));
  }
}
