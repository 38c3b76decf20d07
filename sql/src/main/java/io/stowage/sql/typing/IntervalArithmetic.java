package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.BoundExpression.Interval;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Operations on INTERVALs. There is no such column type, so an interval is represented by three
 * expressions: its months, its microseconds and its days.
 */
public final class IntervalArithmetic {
  static final long SECOND = 1_000_000;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;

  static final Literal EPOCH = new Literal(new Value.Whole(0), DataType.TIMESTAMP);

  /**
   * In a {@linkplain #packed packed} interval, a day counts for so little that no number of them
   * outweighs a microsecond.
   */
  private static final Literal PACKED_DAY = LiteralTyping.number("0.0000000001");

  private static final Literal DAYS_PER_PACKED_UNIT = Literal.bigint(10_000_000_000L);

  private IntervalArithmetic() {}

  /** The term as an INTERVAL, if it is one or is text that has no type yet. */
  static Optional<Interval> of(BoundExpression term) {
    return switch (term) {
      case Interval interval -> Optional.of(interval);
      case BoundExpression.Untyped untyped -> of(BoundExpression.of(untyped.value()));
      case BoundExpression.Typed(Literal(Value.Text(String text), DataType _), _) ->
          Optional.of(IntervalParser.parse(text));
      case BoundExpression.Typed(Literal(Value.Null _, DataType _), _) ->
          Optional.of(Interval.ofMicros(Literal.nullOf(DataType.BIGINT)));
      case BoundExpression.Typed(Expr expr, _) -> counted(expr);
      case BoundExpression.ArrayElements _ -> Optional.empty();
    };
  }

  /** The idiom {@code (n || ' days')::interval}, read as a product. */
  private static Optional<Interval> counted(Expr text) {
    if (text instanceof FunctionCall concat
        && concat.function() == ScalarFunction.CONCAT
        && concat.arguments().size() == 2
        && concat.argument(1) instanceof Literal(Value.Text(String unit), DataType _)
        && unit.matches(" *[a-zA-Z]+ *")) {
      // The text of a REAL has fewer digits than the DOUBLE that it widens to.
      return OpenScaleDecimals.numberIn(concat.argument(0))
          .map(
              count ->
                  count.is(DataType.Kind.REAL)
                      ? BoundExpression.of(TypeCoercion.to(concat.argument(0), DataType.DOUBLE))
                      : count)
          .flatMap(
              count ->
                  of(ScalarFunctionResolver.call("*", IntervalParser.parse("1" + unit), count)));
    }
    return Optional.empty();
  }

  public static Interval require(BoundExpression term) {
    return of(term)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.DATATYPE_MISMATCH,
                    "expected an INTERVAL but got %s; to compute one, write n * INTERVAL '1 day'"
                        .formatted(term.typeName())));
  }

  /** In microseconds, for comparing: a month counts as 30 days, as in PostgreSQL. */
  public static Expr length(BoundExpression term) {
    Interval interval = require(term);
    Expr months =
        ArithmeticOperatorResolver.numbers(
            ScalarFunction.MULTIPLY, interval.months(), Literal.bigint(30 * DAY));
    return interval.hasMonths() ? sum(months, interval.micros()) : interval.micros();
  }

  /** A value that sorts and groups as the term does. */
  public static Expr sortable(BoundExpression term) {
    if (JsonFunctionSignatures.isJsonb(term)) {
      return JsonFunctionSignatures.sortKey(term);
    }
    return term instanceof Interval ? length(term) : groupable(term);
  }

  /**
   * A value that groups as the term does. Any part of the term that differs from it may be taken
   * from any row of a group.
   */
  public static Expr groupable(BoundExpression term) {
    if (JsonFunctionSignatures.isJsonb(term)) {
      return JsonFunctionSignatures.key(term);
    }
    if (PaddedText.holdsSpaces(term)) {
      return PaddedText.trimmed(term);
    }
    return term instanceof Interval interval ? micros(interval) : term.value();
  }

  /**
   * Converts the expressions to a common type, and combines them with {@code pick}. Intervals are
   * passed as numbers that sort as they do.
   */
  public static BoundExpression unified(
      List<BoundExpression> terms, Function<List<Expr>, Expr> pick) {
    if (terms.stream().noneMatch(Interval.class::isInstance)) {
      Expr picked = pick.apply(TypeCoercion.unify(terms));
      return BoundExpression.of(picked).with(TypeDetail.common(terms, picked.type()));
    }
    List<Interval> intervals = terms.stream().map(IntervalArithmetic::require).toList();
    if (intervals.stream().noneMatch(Interval::hasDays)) {
      return Interval.ofMicros(
          pick.apply(intervals.stream().map(IntervalArithmetic::micros).toList()));
    }
    Expr picked = pick.apply(intervals.stream().map(IntervalArithmetic::packed).toList());
    Expr micros = TypeCoercion.to(picked, DataType.BIGINT);
    return new Interval(Interval.ZERO, micros, daysOf(picked, micros));
  }

  /** One number, with the microseconds before the point and the days after it. */
  private static Expr packed(Interval interval) {
    return TypeCoercion.to(
        ArithmeticOperatorResolver.numbers(
            ScalarFunction.ADD, micros(interval), product(interval.days(), PACKED_DAY)),
        DataType.decimal(29, 10));
  }

  /**
   * The sum of distinct INTERVALs. If {@code 1 day} and {@code 24 hours} are both among them,
   * PostgreSQL takes either. The sum is then given in as many days as it holds.
   */
  static Interval distinctTotal(Interval interval, AggregateFunctionResolver.Accumulator distinct) {
    Expr packed = packed(interval);
    Interval total = ofDifference(TypeCoercion.to(distinct.sum(micros(interval)), DataType.BIGINT));
    Expr eachHasOneForm =
        FunctionCall.predicate(
            ScalarFunction.EQUAL,
            distinct.count(Optional.of(packed)),
            distinct.count(Optional.of(micros(interval))));
    Expr days =
        ConditionalFunctionResolver.when(
            eachHasOneForm,
            daysOf(TypeCoercion.to(distinct.sum(packed), packed.type()), total.micros()));
    return new Interval(
        Interval.ZERO, total.micros(), ConditionalFunctionResolver.coalesce(days, total.days()));
  }

  private static Expr daysOf(Expr packed, Expr micros) {
    return TypeCoercion.to(
        product(
            ArithmeticOperatorResolver.numbers(ScalarFunction.SUBTRACT, packed, micros),
            DAYS_PER_PACKED_UNIT),
        DataType.BIGINT);
  }

  private static Expr product(Expr a, Expr b) {
    return ArithmeticOperatorResolver.numbers(ScalarFunction.MULTIPLY, a, b);
  }

  /** Whether a day of the calendar may have other than 24 hours for a value of this type. */
  public static boolean hasUnevenDays(DataType type) {
    return type.equals(DataType.TIMESTAMPTZ) && !SqlTimeZone.current().rules().isFixedOffset();
  }

  /** The microseconds of an INTERVAL that has no months. */
  public static Expr micros(Interval interval) {
    if (interval.hasMonths()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an INTERVAL of months or years cannot be used here; use days");
    }
    return interval.micros();
  }

  /**
   * The time between two moments, whose whole days count as days of the calendar, as in PostgreSQL.
   */
  static Interval ofDifference(Expr micros) {
    return new Interval(
        Interval.ZERO,
        micros,
        ArithmeticOperatorResolver.numbers(ScalarFunction.DIVIDE, micros, Literal.bigint(DAY)));
  }

  /** A TIMESTAMP or a TIMESTAMPTZ, later by an interval. */
  static Expr after(Expr timestamp, Interval interval) {
    if (timestamp.type().equals(DataType.TIMESTAMPTZ)
        && !SqlTimeZone.current().isUtc()
        && (interval.hasMonths() || (interval.hasDays() && hasUnevenDays(timestamp.type())))) {
      return after(
          FunctionCall.of(
              ScalarFunction.ADD_IN_ZONE,
              DataType.TIMESTAMPTZ,
              timestamp,
              interval.months(),
              interval.days(),
              TimeZoneFunctionSignatures.sessionZone()),
          Interval.ofMicros(interval.time()));
    }
    Expr result = timestamp;
    if (interval.hasMonths()) {
      result = FunctionCall.of(ScalarFunction.ADD_MONTHS, result.type(), result, interval.months());
    }
    return interval.micros().equals(Interval.ZERO)
        ? result
        : FunctionCall.of(ScalarFunction.ADD_MICROS, result.type(), result, interval.micros());
  }

  static Interval plus(Interval a, Interval b) {
    return new Interval(
        sum(a.months(), b.months()),
        sum(a.micros(), b.micros()),
        b.hasDays() ? sum(a.days(), b.days()) : a.days());
  }

  static BoundExpression scaled(Interval interval, ScalarFunction function, Expr factor) {
    boolean whole = factor.type().scale() == 0 && !factor.type().isFloatingPoint();
    if (whole && function == ScalarFunction.MULTIPLY) {
      return interval.map(part -> TypeCoercion.to(product(part, factor), DataType.BIGINT));
    }
    // These are PostgreSQL's steps in DOUBLEs, so that the last microsecond is the same too.
    Expr real = TypeCoercion.to(factor, DataType.DOUBLE);
    UnaryOperator<Expr> scale = part -> ArithmeticOperatorResolver.numbers(function, part, real);
    Expr micros = micros(interval);
    if (!interval.hasDays()) {
      return Interval.ofMicros(TypeCoercion.to(scale.apply(micros), DataType.BIGINT));
    }
    Expr days = scale.apply(interval.days());
    Expr fraction =
        ArithmeticOperatorResolver.numbers(ScalarFunction.MODULO, days, Literal.bigint(1));
    Expr microsOfFraction =
        TypeCoercion.to(
            product(product(fraction, Literal.bigint(DAY / SECOND)), Literal.bigint(SECOND)),
            DataType.BIGINT);
    Expr wholeDays =
        TypeCoercion.to(
            ScalarFunctionResolver.call("trunc", BoundExpression.of(days)), DataType.BIGINT);
    Expr time =
        TypeCoercion.to(sum(scale.apply(interval.time()), microsOfFraction), DataType.BIGINT);
    // The fraction may have been rounded up to a whole day.
    return new Interval(
        Interval.ZERO,
        sum(product(wholeDays, Literal.bigint(DAY)), time),
        sum(wholeDays, ofDifference(microsOfFraction).days()));
  }

  private static Expr sum(Expr a, Expr b) {
    return a.equals(Interval.ZERO)
        ? b
        : ArithmeticOperatorResolver.numbers(ScalarFunction.ADD, a, b);
  }
}
