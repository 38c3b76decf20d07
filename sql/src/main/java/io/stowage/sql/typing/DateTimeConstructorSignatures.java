package io.stowage.sql.typing;

import static io.stowage.sql.typing.BoundExpression.text;
import static io.stowage.sql.typing.BoundExpression.whole;
import static io.stowage.sql.typing.ScalarFunctionResolver.call;

import io.stowage.columns.time.TimestampFormatter;
import io.stowage.columns.time.TimestampParser;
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
import java.util.List;

/** Declares the SQL functions that construct dates, times and timestamps. */
final class DateTimeConstructorSignatures {
  private static final long SECONDS_TO_2000 = 946_684_800;

  private DateTimeConstructorSignatures() {}

  static void define(FunctionRegistry table) {
    table.expr("make_timestamp", 6, 6, DateTimeConstructorSignatures::fromFields);
    table.expr(
        "to_timestamp",
        1,
        2,
        a -> a.size() == 1 ? fromEpoch(a) : TypeCoercion.to(fromText(a), DataType.TIMESTAMPTZ));
    table.expr("to_date", 2, 2, a -> TypeCoercion.to(fromText(a), DataType.DATE));
    table.term("date_bin", 3, 3, DateTimeConstructorSignatures::bin);
    table.expr("make_time", 3, 3, a -> TypeCoercion.to(clock(a, 0), DataType.TIME));
  }

  private static Expr fromFields(FunctionArguments a) {
    BoundExpression day = call("||", call("make_date", a.get(0), a.get(1), a.get(2)), text(" "));
    return TypeCoercion.to(
        call(
            "||",
            call("replace", day, text("BC "), text("")),
            clock(a, 3),
            call(
                "case",
                call("<", BoundExpression.of(a.integer(0)), whole(0)),
                text(" BC"),
                text(""))),
        DataType.TIMESTAMP);
  }

  /** The text of the time whose hour, minute and second are the arguments from this one on. */
  private static BoundExpression clock(FunctionArguments a, int hour) {
    BoundExpression micros =
        call("*", BoundExpression.of(a.real(hour + 2)), whole(Interval.MICROS_PER_SECOND));
    BoundExpression seconds =
        call(
            "*",
            BoundExpression.of(TypeCoercion.to(micros, DataType.BIGINT)),
            BoundExpression.of(LiteralTyping.number("0.000001")));
    return call(
        "||",
        BoundExpression.of(a.integer(hour)),
        text(":"),
        BoundExpression.of(a.integer(hour + 1)),
        text(":"),
        // A text may have 60.5 seconds, but these fields may not.
        call("case", call(">", seconds, whole(60)), call("ceil", seconds), seconds));
  }

  /** A fraction is rounded as in PostgreSQL: as a DOUBLE that counts from the year 2000. */
  private static Expr fromEpoch(FunctionArguments a) {
    Expr seconds =
        ArithmeticOperatorResolver.numbers(
            ScalarFunction.SUBTRACT,
            a.number(0).type().isInteger() ? a.number(0) : a.real(0),
            Literal.bigint(SECONDS_TO_2000));
    Expr micros =
        ArithmeticOperatorResolver.numbers(
            ScalarFunction.MULTIPLY, seconds, Literal.bigint(Interval.MICROS_PER_SECOND));
    return FunctionCall.of(
        ScalarFunction.ADD_MICROS,
        DataType.TIMESTAMPTZ,
        new Literal(
            new Value.Whole(SECONDS_TO_2000 * Interval.MICROS_PER_SECOND), DataType.TIMESTAMPTZ),
        TypeCoercion.to(micros, DataType.BIGINT));
  }

  private static Expr fromText(FunctionArguments a) {
    String pattern = a.constantText(1, "YYYY");
    var _ = new TimestampParser(pattern);
    if (a.function().equals("to_timestamp") && TimestampFormatter.hasOffset(pattern)) {
      return FunctionCall.of(
          ScalarFunction.PARSE_TIMESTAMP,
          DataType.TIMESTAMPTZ,
          a.text(0),
          Literal.text(pattern),
          Literal.text(SqlTimeZone.current().unambiguousName()));
    }
    return FunctionCall.of(
        ScalarFunction.PARSE_TIMESTAMP,
        DataType.TIMESTAMP,
        a.text(0),
        new Literal(new Value.Text(pattern), DataType.TEXT));
  }

  private static BoundExpression bin(FunctionArguments a) {
    BoundExpression stride =
        BoundExpression.of(Intervals.constantMicros(a.get(0), "the stride of date_bin"));
    if (!ScalarFunctionResolver.holds(">", stride, whole(0))
        && !ExampleConstants.standIn(stride.value())) {
      throw new StowageException(
          SqlState.DATETIME_FIELD_OVERFLOW, "the stride of date_bin must be greater than zero");
    }
    List<Expr> moments = a.momentsPreferringZone(1, 2);
    Expr moment = moments.getFirst();
    BoundExpression distance =
        BoundExpression.of(DateTimeOperatorResolver.micros(moment, moments.getLast()));
    BoundExpression excess = call("%", call("+", call("%", distance, stride), stride), stride);
    return BoundExpression.of(
        FunctionCall.of(
            ScalarFunction.ADD_MICROS,
            moment.type(),
            moment,
            ArithmeticOperatorResolver.negate(excess.value())));
  }
}
