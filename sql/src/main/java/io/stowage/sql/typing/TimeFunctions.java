package io.stowage.sql.typing;

import static io.stowage.model.type.DataType.TIMESTAMP;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.sql.text.Token;
import io.stowage.sql.text.TypeName;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Declares the SQL functions that extract, truncate and format the fields of dates, timestamps and
 * intervals.
 */
final class TimeFunctions {
  private static final Set<String> TRUNCATIONS =
      Token.words("millennium century decade year quarter month week day hour minute second");
  private static final Map<String, Integer> PER_SECOND =
      Map.of("millisecond", 1000, "microsecond", 1_000_000);
  private static final Set<String> OTHER_FIELDS =
      Set.of("dow", "isodow", "doy", "isoyear", "epoch", "julian");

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
    if (PER_SECOND.containsKey(field)) {
      Expr seconds = extract(new Arguments(a.function(), List.of(Term.text("second"), a.get(1))));
      Expr units =
          Arithmetic.numbers(
              ScalarFunction.MULTIPLY, seconds, Literals.integer(PER_SECOND.get(field)));
      return Casts.to(units, DataType.decimal(11, field.equals("millisecond") ? 3 : 0));
    }
    if (a.get(1) instanceof Term.Span span) {
      return fromSpan(field, span.months(), span.micros());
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

  private static Expr fromSpan(String field, Expr months, Expr micros) {
    return switch (field) {
      case "epoch" ->
          seconds(
              months.equals(Term.Span.ZERO)
                  ? micros
                  : Arithmetic.numbers(ScalarFunction.ADD, microsOf(months), micros));
      case "year" -> units(months, 12);
      case "month" -> units(within(months, 12), 1);
      case "day" -> units(micros, Spans.DAY);
      case "hour" -> units(within(micros, Spans.DAY), Spans.HOUR);
      case "minute" -> units(within(micros, Spans.HOUR), Spans.MINUTE);
      case "second" -> seconds(within(micros, Spans.MINUTE));
      default -> throw unknown(field);
    };
  }

  /** A year has 365.25 days here, and a month 30. */
  private static Expr microsOf(Expr months) {
    Term count = Term.of(months);
    Term years = Functions.call("/", count, Term.whole(12));
    return Functions.call(
            "+",
            Functions.call("*", count, Term.whole(30 * Spans.DAY)),
            Functions.call("*", years, Term.whole(Spans.DAY * 21 / 4)))
        .value();
  }

  private static Expr seconds(Expr micros) {
    return Arithmetic.numbers(ScalarFunction.MULTIPLY, micros, Literals.number("0.000001"));
  }

  private static Expr units(Expr amount, long unit) {
    return Casts.to(
        Arithmetic.numbers(ScalarFunction.DIVIDE, amount, Literal.bigint(unit)), WHOLE_FIELD);
  }

  private static Expr within(Expr amount, long unit) {
    return Arithmetic.numbers(ScalarFunction.MODULO, amount, Literal.bigint(unit));
  }

  private static Expr truncate(Arguments a) {
    String field = field(a);
    if (!TRUNCATIONS.contains(field) && !PER_SECOND.containsKey(field)) {
      throw unknown(field);
    }
    String name = PER_SECOND.containsKey(field) ? field + "s" : field;
    return Call.of(ScalarFunction.DATE_TRUNC, TIMESTAMP, Literal.text(name), a.timestamp(1));
  }

  private static String field(Arguments a) {
    return a.constantText(0).toLowerCase(Locale.ROOT).replaceFirst("s$", "");
  }

  private static StowageException unknown(String field) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE, "the unit \"%s\" is not supported here".formatted(field));
  }
}
