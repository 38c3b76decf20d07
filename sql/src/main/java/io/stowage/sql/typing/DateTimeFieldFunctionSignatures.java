package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.TIMESTAMP;

import io.stowage.columns.text.NumberFormatter;
import io.stowage.columns.time.IntervalFormatter;
import io.stowage.columns.time.TimestampFormatter;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Interval;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.model.type.Value;
import io.stowage.sql.lexer.SqlToken;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Declares the SQL functions that extract, truncate and format the fields of dates, timestamps and
 * intervals.
 */
final class DateTimeFieldFunctionSignatures {
  private static final Set<String> TRUNCATIONS =
      SqlToken.words("millennium century decade year quarter month week day hour minute second");
  private static final Map<String, Integer> PER_SECOND =
      Map.of("millisecond", 1000, "microsecond", 1_000_000);
  private static final Set<String> OTHER_FIELDS =
      Set.of("dow", "isodow", "doy", "isoyear", "epoch", "julian");

  private static final Set<String> FIELDS_OF_TIME = Set.of("hour", "minute", "second", "epoch");

  private static final String PATTERN_OF_TIME =
      "(?i)(?:FM|HH24|HH12|HH|MI|SS|MS|US|AM|PM|[-:. ])++";

  /** Wide enough for any field. Stored subpartitionings have this type too. */
  private static final DataType WHOLE_FIELD = DataType.decimal(9, 0);

  private static final DataType SECONDS = DataType.decimal(19, 6);

  private DateTimeFieldFunctionSignatures() {}

  static void define(FunctionRegistry table) {
    table.expr("date", 1, 1, a -> TypeCoercion.explicit(a.get(0), DataType.DATE));
    table.expr("extract", 2, 2, a -> TypeCoercion.undeclared(extract(a)));
    table.expr("date_part", 2, 2, a -> TypeCoercion.to(extract(a), DataType.DOUBLE));
    table.expr("date_trunc", 2, 3, DateTimeFieldFunctionSignatures::truncate);

    table.expr("to_char", 2, 2, DateTimeFieldFunctionSignatures::toChar);
  }

  /** The JDK does not have the abbreviations that PostgreSQL takes from the time zone database. */
  private static String zoneAbbreviation() {
    if (!SqlTimeZone.current().name().matches("(?i)(Etc/)?UTC")) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "to_char has TZ only in the zone UTC; use OF, and put other text in double quotes");
    }
    return "UTC";
  }

  /** The pattern is checked now, so that it cannot fail for a row. */
  private static Expr toChar(FunctionArguments a) {
    if (a.get(0) instanceof BoundExpression.Typed(Expr value, _)
        && TypeCoercion.isNumber(value.type())) {
      if (a.text(1) instanceof Literal(Value.Text(String known), _)) {
        var _ = new NumberFormatter(known);
      }
      return FunctionCall.of(
          ScalarFunction.FORMAT_NUMBER,
          DataType.TEXT,
          a.hasFloatingPoint() ? value : a.numeric(0),
          a.text(1));
    }
    String written = a.constantText(1, "YYYY");
    if (a.get(0).is(DataType.Kind.INTERVAL)) {
      var _ = new IntervalFormatter(written);
      return FunctionCall.of(
          ScalarFunction.FORMAT_INTERVAL,
          DataType.TEXT,
          a.interval(0),
          written.isEmpty() ? Literal.nullOf(DataType.TEXT) : Literal.text(written));
    }
    boolean hasZone = !a.get(0).is(DataType.Kind.TIMESTAMP);
    String pattern =
        TimestampFormatter.withZoneName(written, () -> hasZone ? zoneAbbreviation() : "");
    var _ = new TimestampFormatter(pattern);
    if (hasZone && TimestampFormatter.hasOffset(pattern)) {
      BoundExpression instant = BoundExpression.of(a.momentsPreferringZone(0).getFirst());
      return FunctionCall.of(
          ScalarFunction.TO_CHAR,
          DataType.TEXT,
          TypeCoercion.to(instant, TIMESTAMP),
          Literal.text(pattern),
          TypeCoercion.to(
              ScalarFunctionResolver.call("extract", BoundExpression.text("timezone"), instant),
              DataType.BIGINT));
    }
    if (a.get(0).is(DataType.Kind.TIME) && pattern.matches(PATTERN_OF_TIME)) {
      Expr moment =
          FunctionCall.of(
              ScalarFunction.ADD_MICROS,
              TIMESTAMP,
              new Literal(new Value.Whole(0), TIMESTAMP),
              Intervals.micros(a.interval(0)));
      return FunctionCall.of(ScalarFunction.TO_CHAR, DataType.TEXT, moment, Literal.text(pattern));
    }
    // A DATE begins at 01:00 where the clocks skip midnight. Its other fields need no zone.
    boolean showsTime = pattern.matches("(?is).*(HH|SSSS).*");
    return FunctionCall.of(
        ScalarFunction.TO_CHAR,
        DataType.TEXT,
        showsTime ? a.clockTimes(0).getFirst() : a.timestamp(0),
        pattern.isEmpty() ? Literal.nullOf(DataType.TEXT) : Literal.text(pattern));
  }

  /** A DECIMAL, as in PostgreSQL: {@code extract(month from d) / 4} keeps its fraction. */
  private static Expr extract(FunctionArguments a) {
    String field = field(a);
    if (PER_SECOND.containsKey(field)) {
      Expr seconds =
          extract(
              new FunctionArguments(
                  a.function(), List.of(BoundExpression.text("second"), a.get(1))));
      Expr units =
          ArithmeticOperatorResolver.numbers(
              ScalarFunction.MULTIPLY, seconds, LiteralTyping.integer(PER_SECOND.get(field)));
      return TypeCoercion.to(units, DataType.decimal(11, field.equals("millisecond") ? 3 : 0));
    }
    if (a.get(1).is(DataType.Kind.TIME) && !FIELDS_OF_TIME.contains(field)) {
      throw unknown(field);
    }
    if (isSpan(a.get(1))) {
      return fromInterval(field, a.interval(1));
    }
    boolean isInstant = a.get(1).is(DataType.Kind.TIMESTAMPTZ);
    if (isInstant && field.startsWith("timezone")) {
      Expr offset =
          TimeZoneFunctionSignatures.offsetAt(
              a.moment(1), TimeZoneFunctionSignatures.sessionZone());
      return field.equals("timezone")
          ? units(offset, Interval.MICROS_PER_SECOND)
          : fromInterval(
              field.substring("timezone".length()).replaceFirst("^_(hour|minute)$", "$1"),
              Intervals.of(Literal.bigint(0), Literal.bigint(0), offset));
    }
    if (!TRUNCATIONS.contains(field) && !OTHER_FIELDS.contains(field)) {
      throw unknown(field);
    }
    boolean fractional = field.equals("second") || field.equals("epoch");
    Expr call =
        FunctionCall.of(
            ScalarFunction.EXTRACT,
            fractional ? SECONDS : DataType.BIGINT,
            Literal.text(field),
            isInstant && field.equals("epoch") ? a.moment(1) : a.time(1));
    if (field.equals("julian") && !a.get(1).is(DataType.Kind.DATE)) {
      Expr sinceMidnight =
          FunctionCall.of(
              ScalarFunction.DIFFERENCE,
              DataType.BIGINT,
              a.time(1),
              TypeCoercion.to(TypeCoercion.to(a.time(1), DataType.DATE), TIMESTAMP));
      Expr fraction =
          ArithmeticOperatorResolver.numbers(
              ScalarFunction.DIVIDE,
              TypeCoercion.to(sinceMidnight, DataType.decimal(11, 0)),
              Literal.bigint(Interval.MICROS_PER_DAY));
      return ArithmeticOperatorResolver.numbers(
          ScalarFunction.ADD, TypeCoercion.to(call, WHOLE_FIELD), fraction);
    }
    if (field.equals("epoch") && a.get(1).is(DataType.Kind.DATE)) {
      return TypeCoercion.to(call, DataType.decimal(15, 0));
    }
    return fractional ? call : TypeCoercion.to(call, WHOLE_FIELD);
  }

  private static Expr fromInterval(String field, Expr interval) {
    Expr months = Intervals.months(interval);
    Expr time = Intervals.micros(interval);
    return switch (field) {
      case "epoch" ->
          seconds(FunctionCall.of(ScalarFunction.INTERVAL_EPOCH, DataType.BIGINT, interval));
      case "millennium" -> units(months, 12_000);
      case "century" -> units(months, 1200);
      case "decade" -> units(months, 120);
      case "year" -> units(months, 12);
      case "quarter" ->
          units(
              ArithmeticOperatorResolver.numbers(
                  ScalarFunction.ADD,
                  ArithmeticOperatorResolver.numbers(
                      ScalarFunction.DIVIDE, within(months, 12), Literal.bigint(3)),
                  Literal.bigint(1)),
              1);
      case "month" -> units(within(months, 12), 1);
      case "day" -> TypeCoercion.to(Intervals.days(interval), DataType.decimal(10, 0));
      case "hour" ->
          TypeCoercion.to(
              ArithmeticOperatorResolver.numbers(
                  ScalarFunction.DIVIDE, time, Literal.bigint(Interval.MICROS_PER_HOUR)),
              DataType.decimal(10, 0));
      case "minute" -> units(within(time, Interval.MICROS_PER_HOUR), Interval.MICROS_PER_MINUTE);
      case "second" -> seconds(within(time, Interval.MICROS_PER_MINUTE));
      default -> throw unknown(field);
    };
  }

  private static boolean isSpan(BoundExpression term) {
    return term.is(DataType.Kind.INTERVAL) || term.is(DataType.Kind.TIME);
  }

  private static Expr seconds(Expr micros) {
    return ArithmeticOperatorResolver.numbers(
        ScalarFunction.MULTIPLY, micros, LiteralTyping.number("0.000001"));
  }

  private static Expr units(Expr amount, long unit) {
    return TypeCoercion.to(
        ArithmeticOperatorResolver.numbers(ScalarFunction.DIVIDE, amount, Literal.bigint(unit)),
        WHOLE_FIELD);
  }

  private static Expr within(Expr amount, long unit) {
    return ArithmeticOperatorResolver.numbers(ScalarFunction.MODULO, amount, Literal.bigint(unit));
  }

  private static Expr truncate(FunctionArguments a) {
    String field = field(a);
    if (a.size() == 2 && isSpan(a.get(1))) {
      return IntervalFunctionSignatures.truncate(field, a.interval(1))
          .orElseThrow(() -> unknown(field));
    }
    if (!TRUNCATIONS.contains(field) && !PER_SECOND.containsKey(field)) {
      throw unknown(field);
    }
    String name = PER_SECOND.containsKey(field) ? field + "s" : field;
    return a.size() == 3
            || a.get(1).is(DataType.Kind.TIMESTAMPTZ)
            || a.get(1).is(DataType.Kind.DATE)
        ? TimeZoneFunctionSignatures.truncate(name, a)
        : FunctionCall.of(ScalarFunction.DATE_TRUNC, TIMESTAMP, Literal.text(name), a.timestamp(1));
  }

  private static String field(FunctionArguments a) {
    return a.constantText(0, "day").toLowerCase(Locale.ROOT).replaceFirst("s$", "");
  }

  private static StowageException unknown(String field) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE, "the unit \"%s\" is not supported here".formatted(field));
  }
}
