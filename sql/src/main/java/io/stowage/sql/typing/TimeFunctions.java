package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.TIMESTAMP;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.text.TypeName;
import java.util.Locale;
import java.util.Set;

/** Taking dates and timestamps apart, and putting them together. */
final class TimeFunctions {
  private static final Set<String> TRUNCATIONS =
      Set.of("millennium century decade year quarter month week day hour minute second".split(" "));
  private static final Set<String> OTHER_FIELDS =
      Set.of("dow", "isodow", "doy", "isoyear", "epoch");

  /** Wide enough for any field, and narrow enough to stay in a long when it is multiplied. */
  private static final DataType WHOLE_FIELD = DataType.decimal(9, 0);

  private static final DataType SECONDS = DataType.decimal(19, 6);

  private TimeFunctions() {}

  static void define(Definitions table) {
    table.term("interval", 1, 1, a -> Spans.require(a.get(0)));
    table.expr("date", 1, 1, a -> Casts.explicit(a.get(0), TypeName.of(DataType.DATE)));
    table.expr("extract", 2, 2, TimeFunctions::extract);
    table.expr("date_part", 2, 2, a -> Casts.to(extract(a), DataType.DOUBLE));
    table.expr("date_trunc", 2, 2, TimeFunctions::truncate);
    table.plain(ScalarFunction.MAKE_DATE, "III", DataType.DATE);
    table.expr("to_timestamp", 1, 1, TimeFunctions::fromEpoch);
    table.expr(
        "to_char",
        2,
        2,
        a ->
            Call.of(
                ScalarFunction.TO_CHAR,
                DataType.TEXT,
                a.timestamp(0),
                Literal.text(a.constantText(1))));
  }

  /** A DECIMAL, as in PostgreSQL: {@code extract(month from d) / 4} keeps its fraction. */
  private static Expr extract(Arguments a) {
    String field = field(a);
    if (a.get(1) instanceof Term.Span span) {
      return fromSpan(field, Spans.micros(span));
    }
    if (!TRUNCATIONS.contains(field) && !OTHER_FIELDS.contains(field)) {
      throw unknown(field);
    }
    boolean fractional = field.equals("second") || field.equals("epoch");
    Expr call =
        Call.of(
            ScalarFunction.EXTRACT,
            fractional ? SECONDS : DataType.BIGINT,
            Literal.text(field),
            a.time(1));
    return fractional ? call : Casts.to(call, WHOLE_FIELD);
  }

  private static Expr fromSpan(String field, Expr micros) {
    return switch (field) {
      case "epoch" -> seconds(micros);
      case "day" -> units(micros, Spans.DAY);
      case "hour" -> units(within(micros, Spans.DAY), Spans.HOUR);
      case "minute" -> units(within(micros, Spans.HOUR), Spans.MINUTE);
      case "second" -> seconds(within(micros, Spans.MINUTE));
      default -> throw unknown(field);
    };
  }

  private static Expr seconds(Expr micros) {
    return Arithmetic.numbers(ScalarFunction.MULTIPLY, micros, Literals.number("0.000001"));
  }

  private static Expr units(Expr micros, long unit) {
    return Casts.to(
        Arithmetic.numbers(ScalarFunction.DIVIDE, micros, Literal.bigint(unit)), WHOLE_FIELD);
  }

  private static Expr within(Expr micros, long unit) {
    return Arithmetic.numbers(ScalarFunction.MODULO, micros, Literal.bigint(unit));
  }

  private static Expr truncate(Arguments a) {
    String field = field(a);
    if (!TRUNCATIONS.contains(field)) {
      throw unknown(field);
    }
    return Call.of(ScalarFunction.DATE_TRUNC, TIMESTAMP, Literal.text(field), a.timestamp(1));
  }

  private static Expr fromEpoch(Arguments a) {
    Expr micros =
        Arithmetic.numbers(ScalarFunction.MULTIPLY, a.number(0), Literal.bigint(Spans.SECOND));
    return Spans.after(
        new Literal(new Value.Whole(0), TIMESTAMP),
        Term.Span.ofMicros(Casts.to(micros, DataType.BIGINT)));
  }

  private static String field(Arguments a) {
    return a.constantText(0).toLowerCase(Locale.ROOT).replaceFirst("s$", "");
  }

  private static StowageException unknown(String field) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE, "the unit \"%s\" is not supported here".formatted(field));
  }
}
