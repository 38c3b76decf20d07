package io.stowage.sql.typing;

import io.stowage.model.expr.Call;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * AND, OR, NOT and the IS tests in three-valued logic, and the functions that choose between
 * values: CASE, COALESCE, NULLIF, GREATEST and LEAST.
 */
public final class Logic {
  private Logic() {}

  static void define(Definitions table) {
    table.expr("and", 1, Definitions.MANY, a -> Expr.and(conditions(a)));
    table.expr("or", 1, Definitions.MANY, a -> or(conditions(a)));
    table.expr("not", 1, 1, a -> not(Casts.condition(a.get(0))));
    table.expr("is null", 1, 1, a -> isNull(presence(a.get(0))));
    table.expr("is not null", 1, 1, a -> isNotNull(presence(a.get(0))));
    table.expr("is true", 1, 1, a -> coalesce(Casts.condition(a.get(0)), Literal.FALSE));
    table.expr("is false", 1, 1, a -> coalesce(not(Casts.condition(a.get(0))), Literal.FALSE));
    table.term("case", 3, Definitions.MANY, Logic::choose);
    table.term("nullif", 2, 2, Logic::nullIf);
    for (ScalarFunction function :
        List.of(ScalarFunction.COALESCE, ScalarFunction.GREATEST, ScalarFunction.LEAST)) {
      table.term(Definitions.nameOf(function), 1, Definitions.MANY, a -> oneOf(function, a));
    }
  }

  public static Expr or(List<Expr> tests) {
    return tests.size() == 1
        ? tests.getFirst()
        : new Call(ScalarFunction.OR, tests, DataType.BOOLEAN);
  }

  public static Expr not(Expr test) {
    return Call.predicate(ScalarFunction.NOT, test);
  }

  public static Expr isNull(Expr value) {
    return Call.predicate(ScalarFunction.IS_NULL, value);
  }

  public static Expr isNotNull(Expr value) {
    return Call.predicate(ScalarFunction.IS_NOT_NULL, value);
  }

  public static Expr coalesce(Expr value, Expr fallback) {
    return Call.of(ScalarFunction.COALESCE, value.type(), value, fallback);
  }

  /** The value where the condition holds, and NULL elsewhere. */
  public static Expr when(Expr condition, Expr value) {
    return Call.of(
        ScalarFunction.CASE, value.type(), condition, value, Literal.nullOf(value.type()));
  }

  private static List<Expr> conditions(Arguments arguments) {
    return arguments.terms().stream().map(Casts::condition).toList();
  }

  private static Expr presence(Term term) {
    return term instanceof Term.Span span ? span.micros() : term.value();
  }

  private static Term oneOf(ScalarFunction function, Arguments arguments) {
    return Spans.unified(
        arguments.terms(),
        values ->
            values.size() == 1
                ? values.getFirst()
                : new Call(function, values, values.getFirst().type()));
  }

  private static Term choose(Arguments arguments) {
    int last = arguments.size() - 1;
    List<Term> results =
        IntStream.rangeClosed(0, last)
            .filter(i -> i % 2 == 1 || i == last)
            .mapToObj(arguments::get)
            .toList();
    Function<List<Expr>, Expr> pick =
        values -> {
          IntFunction<Expr> argument =
              i -> i % 2 == 1 || i == last ? values.get(i / 2) : Casts.condition(arguments.get(i));
          List<Expr> all = IntStream.rangeClosed(0, last).mapToObj(argument).toList();
          return new Call(ScalarFunction.CASE, all, values.getFirst().type());
        };
    if (results.stream()
        .noneMatch(result -> result instanceof Term.Span span && span.hasMonths())) {
      return Spans.unified(results, pick);
    }
    // The choice does not depend on the values, so it can be made for each part on its own.
    List<Term.Span> spans = results.stream().map(Spans::require).toList();
    Expr micros = pick.apply(spans.stream().map(Term.Span::micros).toList());
    return new Term.Span(
        when(isNotNull(micros), pick.apply(spans.stream().map(Term.Span::months).toList())),
        micros);
  }

  private static Term nullIf(Arguments arguments) {
    Term value = arguments.get(0);
    Term other = arguments.get(1);
    Term equal = Term.of(Comparisons.compare("=", value, other));
    // The result is the value as it was compared, so n / nullif(m, 0.0) keeps its fraction.
    if (other.is(DataType.Kind.DOUBLE)) {
      value = Term.of(Casts.to(value, DataType.DOUBLE));
    } else if (other.is(DataType.Kind.DECIMAL) && value instanceof Term.Typed(Expr number)) {
      value = Term.of(Casts.to(number, Decimals.typeOf(number)));
    } else if (value instanceof Term.Untyped && other instanceof Term.Typed(Expr typed)) {
      value = Term.of(Casts.beside(value, typed.type()));
    }
    return choose(new Arguments("nullif", List.of(equal, Term.Untyped.NULL, value)));
  }
}
