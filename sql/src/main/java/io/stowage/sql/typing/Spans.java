package io.stowage.sql.typing;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.Term.Span;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Operations on INTERVALs. There is no such column type, so an interval is represented by two
 * expressions: its months and its microseconds.
 */
public final class Spans {
  static final long SECOND = 1_000_000;
  static final long MINUTE = 60 * SECOND;
  static final long HOUR = 60 * MINUTE;
  static final long DAY = 24 * HOUR;

  static final Literal EPOCH = new Literal(new Value.Whole(0), DataType.TIMESTAMP);

  private Spans() {}

  /** The term as an INTERVAL, if it is one or is text that has no type yet. */
  static Optional<Span> of(Term term) {
    return switch (term) {
      case Span span -> Optional.of(span);
      case Term.Untyped untyped -> of(Term.of(untyped.value()));
      case Term.Typed(Literal(Value.Text(String text), DataType _)) ->
          Optional.of(SpanText.parse(text));
      case Term.Typed(Literal(Value.Null _, DataType _)) ->
          Optional.of(Span.ofMicros(Literal.nullOf(DataType.BIGINT)));
      case Term.Typed(Expr expr) -> counted(expr);
    };
  }

  /** The idiom {@code (n || ' days')::interval}, read as a product. */
  private static Optional<Span> counted(Expr text) {
    if (text instanceof Call concat
        && concat.function() == ScalarFunction.CONCAT
        && concat.arguments().size() == 2
        && concat.argument(0) instanceof Call cast
        && cast.function() == ScalarFunction.CAST
        && Casts.isNumber(cast.argument(0).type())
        && concat.argument(1) instanceof Literal(Value.Text(String unit), DataType _)
        && unit.matches(" *[a-zA-Z]+ *")) {
      return of(scaled(SpanText.parse("1" + unit), ScalarFunction.MULTIPLY, cast.argument(0)));
    }
    return Optional.empty();
  }

  public static Span require(Term term) {
    return of(term)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.DATATYPE_MISMATCH,
                    "expected an INTERVAL but got %s; to compute one, write n * INTERVAL '1 day'"
                        .formatted(term.typeName())));
  }

  /** In microseconds, for comparing: a month counts as 30 days, as in PostgreSQL. */
  public static Expr length(Term term) {
    Span span = require(term);
    Expr months =
        Arithmetic.numbers(ScalarFunction.MULTIPLY, span.months(), Literal.bigint(30 * DAY));
    return span.hasMonths() ? sum(months, span.micros()) : span.micros();
  }

  /** A value that sorts and groups as the term does. */
  public static Expr sortable(Term term) {
    return term instanceof Span ? length(term) : term.value();
  }

  /** A value that groups as the term does, and from which the term can be read again. */
  public static Expr groupable(Term term) {
    return term instanceof Span span ? micros(span) : term.value();
  }

  /**
   * Converts the expressions to a common type, and combines them with {@code pick}. Intervals are
   * passed as their microseconds.
   */
  public static Term unified(List<Term> terms, Function<List<Expr>, Expr> pick) {
    if (terms.stream().noneMatch(Span.class::isInstance)) {
      return Term.of(pick.apply(Casts.unify(terms)));
    }
    return Span.ofMicros(pick.apply(terms.stream().map(term -> micros(require(term))).toList()));
  }

  /** The microseconds of an INTERVAL that has no months. */
  public static Expr micros(Span span) {
    if (span.hasMonths()) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an INTERVAL of months or years cannot be used here; use days");
    }
    return span.micros();
  }

  static Expr after(Expr timestamp, Span span) {
    Expr result = timestamp;
    if (span.hasMonths()) {
      result = Call.of(ScalarFunction.ADD_MONTHS, DataType.TIMESTAMP, result, span.months());
    }
    return span.micros().equals(Span.ZERO)
        ? result
        : Call.of(ScalarFunction.ADD_MICROS, DataType.TIMESTAMP, result, span.micros());
  }

  static Span plus(Span a, Span b) {
    return new Span(sum(a.months(), b.months()), sum(a.micros(), b.micros()));
  }

  static Term scaled(Span span, ScalarFunction function, Expr factor) {
    boolean whole = factor.type().scale() == 0 && !factor.type().equals(DataType.DOUBLE);
    return (whole ? span : Span.ofMicros(micros(span)))
        .map(part -> Casts.to(Arithmetic.numbers(function, part, factor), DataType.BIGINT));
  }

  private static Expr sum(Expr a, Expr b) {
    return a.equals(Span.ZERO) ? b : Arithmetic.numbers(ScalarFunction.ADD, a, b);
  }
}
