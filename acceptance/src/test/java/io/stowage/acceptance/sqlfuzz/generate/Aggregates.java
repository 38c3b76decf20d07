package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.Choices.option;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.list;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.when;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import io.stowage.acceptance.sqlfuzz.generate.Scope.Reference;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Generates aggregates, for groups and for windows.
 *
 * @param input the scope of the arguments. A CASE around an aggregate does not guard them.
 */
record Aggregates(Grammar grammar, Scope input) {
  String ofGroup(SqlType type, Scope.Groups groups) {
    Choices choices = grammar.choices;
    List<String> keys = groups.keys().stream().map(Term::sql).toList();
    boolean hasGrouping = groups.hasSets() && type.isNumber() && !keys.isEmpty();
    return choices.oneOf(
        option(5, () -> call(type, choices.percent(15) ? "DISTINCT " : "", "")),
        option(
            when(hasGrouping, 2),
            () ->
                "grouping(%s)".formatted(list(choices.several(1, 2, () -> choices.among(keys))))));
  }

  String over(SqlType type, String window) {
    return call(type, "", " OVER " + window);
  }

  private String call(SqlType type, String distinct, String over) {
    Choices choices = grammar.choices;
    List<Reference> subjects = Guard.subjects(input.local());
    Filter filter =
        choices.part(
            "filter",
            () ->
                choices.oneOf(
                    option(10, () -> new Filter(input, "")),
                    option(
                        when(!input.local().isEmpty(), 2),
                        () -> new Filter(input, anchored(input, SqlType.BOOLEAN))),
                    grammar.using(
                        Feature.GUARDED_FAILURE,
                        when(!subjects.isEmpty(), 4),
                        () -> {
                          Guard guard = Guard.draw(choices, input, subjects);
                          return new Filter(input.under(guard), guard.safe());
                        })));
    String suffix =
        (filter.condition().isEmpty() ? "" : " FILTER (WHERE %s)".formatted(filter.condition()))
            + over;
    Call call =
        (name, argument) ->
            "%s(%s%s)%s".formatted(name, distinct, anchored(filter.scope(), argument), suffix);
    UnaryOperator<String> narrow = wide -> type.accepts(SqlType.BIGINT) ? wide : type.cast(wide);
    if (type == SqlType.BOOLEAN) {
      return call.of(choices.oneOf("bool_or", "bool_and"), type);
    }
    return choices.oneOf(
        option(3, () -> call.of(choices.oneOf("max", "min"), type)),
        option(when(type.isNumber(), 3), () -> narrow.apply("count(*)" + suffix)),
        option(
            when(type.isNumber(), 2), () -> narrow.apply(call.of("count", SqlType.any(choices)))),
        option(
            when(type.isNumber(), 3),
            () -> narrow.apply(call.of("sum", type == SqlType.NUMERIC ? type : SqlType.INTEGER))),
        option(when(type == SqlType.DOUBLE, 3), () -> call.of("sum", type)),
        option(
            when(type == SqlType.NUMERIC, 3),
            () -> "round(%s, 2)".formatted(call.of("avg", type))));
  }

  /**
   * Generates an argument that reads a column of this SELECT. An aggregate that reads only outer
   * columns would belong to the outer query.
   */
  private String anchored(Scope scope, SqlType type) {
    if (scope.outer().isEmpty()) {
      return grammar.expression(scope, type);
    }
    if (scope.local().isEmpty()) {
      return type.literal(grammar.choices);
    }
    List<Reference> own =
        scope.local().stream().filter(column -> type.accepts(column.type())).toList();
    return grammar.choices.oneOf(
        option(
            1,
            () ->
                "CASE WHEN %s IS NOT NULL THEN %s END"
                    .formatted(
                        grammar.column(scope.local()).sql(), grammar.expression(scope, type))),
        option(when(!own.isEmpty(), 4), () -> grammar.column(own).sql()),
        option(
            when(!own.isEmpty() && type.isNumber(), 1),
            () -> "%s + %s".formatted(grammar.column(own).sql(), grammar.expression(scope, type))));
  }

  /** A FILTER's condition, if any, and the scope of the arguments that pass it. */
  private record Filter(Scope scope, String condition) {}

  private interface Call {
    String of(String function, SqlType argument);
  }
}
