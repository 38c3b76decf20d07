package io.stowage.sql.typing;

import static io.stowage.sql.typing.Functions.call;
import static io.stowage.sql.typing.Term.whole;

import io.stowage.model.expr.Expr;
import io.stowage.model.type.DataType;

/** Writes an INTERVAL as PostgreSQL does: {@code 1 year 2 mons -3 days -04:05:06.5}. */
final class SpanFormat {
  private static final Term NOTHING = Term.Untyped.NULL;

  private SpanFormat() {}

  static Expr text(Term.Span span) {
    Term months = Term.of(span.months());
    Term micros = Term.of(span.micros());
    Term days = call("/", micros, whole(Spans.DAY));
    Term time = call("%", micros, whole(Spans.DAY));
    Term afterMinus = call("<", months, whole(0));
    Term showsTime =
        call("or", call("<>", time, whole(0)), call("and", isZero(months), isZero(days)));
    Term parts =
        call(
            "concat_ws",
            Term.text(" "),
            count(call("/", months, whole(12)), "year", NOTHING),
            count(call("%", months, whole(12)), "mon", NOTHING),
            count(days, "day", afterMinus),
            call("case", showsTime, clock(time, call("and", afterMinus, isZero(days))), NOTHING));
    return Logic.when(Logic.isNotNull(span.micros()), parts.value());
  }

  /** NULL for none. A positive part gets a plus sign if it follows a negative one. */
  private static Term count(Term count, String unit, Term afterMinus) {
    Term plus =
        call(
            "case",
            call("and", afterMinus, call(">", count, whole(0))),
            Term.text("+"),
            Term.text(""));
    Term name =
        call(
            "case", call("=", count, whole(1)), Term.text(" " + unit), Term.text(" " + unit + "s"));
    return call("||", plus, call("nullif", count, whole(0)), name);
  }

  private static Term clock(Term micros, Term afterMinus) {
    Term sign =
        call(
            "case",
            call("<", micros, whole(0)),
            Term.text("-"),
            afterMinus,
            Term.text("+"),
            Term.text(""));
    Expr moment = Spans.after(Spans.EPOCH, Term.Span.ofMicros(call("abs", micros).value()));
    return call(
        "||",
        sign,
        call("split_part", Term.of(Casts.to(moment, DataType.TEXT)), Term.text(" "), whole(2)));
  }

  private static Term isZero(Term count) {
    return call("=", count, whole(0));
  }
}
