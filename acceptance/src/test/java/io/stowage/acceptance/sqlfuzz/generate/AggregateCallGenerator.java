package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.when;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Generates aggregates, for groups and for windows.
 *
 * @param input the scope of the arguments. A CASE around an aggregate does not guard them.
 */
record AggregateCallGenerator(SqlGrammarGenerator grammar, GeneratorScope input) {
  String ofGroup(GeneratedSqlType type, GeneratorScope.GroupingContext groups) {
    RecordedChoices choices = grammar.choices;
    List<String> keys = groups.keys().stream().map(GeneratedExpression::sql).toList();
    boolean hasGrouping = groups.hasSets() && type.isNumber() && !keys.isEmpty();
    return choices.oneOf(
        option(5, () -> call(type, choices.percent(15) ? "DISTINCT " : "", "")),
        option(
            when(hasGrouping, 2),
            () ->
                "grouping(%s)".formatted(list(choices.several(1, 2, () -> choices.among(keys))))));
  }

  String over(GeneratedSqlType type, String window) {
    return call(type, "", " OVER " + window);
  }

  private String call(GeneratedSqlType type, String distinct, String over) {
    RecordedChoices choices = grammar.choices;
    List<VisibleColumn> subjects = ErrorGuardCondition.subjects(input.local());
    FilterClause filter =
        choices.part(
            "filter",
            () ->
                choices.oneOf(
                    option(10, () -> new FilterClause(input, "")),
                    option(
                        when(!input.local().isEmpty(), 2),
                        () ->
                            new FilterClause(
                                input, readingLocalColumn(input, GeneratedSqlType.BOOLEAN))),
                    grammar.using(
                        SqlFeature.GUARDED_FAILURE,
                        when(!subjects.isEmpty(), 4),
                        () -> {
                          ErrorGuardCondition guard =
                              ErrorGuardCondition.draw(choices, input, subjects);
                          return new FilterClause(input.under(guard), guard.safe());
                        })));
    String suffix =
        (filter.condition().isEmpty() ? "" : " FILTER (WHERE %s)".formatted(filter.condition()))
            + over;
    CallFormatter call =
        (name, argument) ->
            "%s(%s%s)%s"
                .formatted(name, distinct, readingLocalColumn(filter.scope(), argument), suffix);
    UnaryOperator<String> narrow =
        wide -> type.accepts(GeneratedSqlType.BIGINT) ? wide : type.cast(wide);
    if (type == GeneratedSqlType.BOOLEAN) {
      return call.of(choices.oneOf("bool_or", "bool_and"), type);
    }
    if (type == GeneratedSqlType.UUID) {
      // PostgreSQL has no min or max of a UUID.
      return "md5(%s)::uuid".formatted(call.of("max", GeneratedSqlType.TEXT));
    }
    if (over.isEmpty()
        && (type.isArray() || type == GeneratedSqlType.JSONB)
        && choices.percent(70)) {
      String value = type.element().cast(readingLocalColumn(filter.scope(), type.element()));
      return "%s(%s%s%s)%s"
          .formatted(
              type.isArray() ? "array_agg" : "jsonb_agg",
              distinct,
              value,
              distinct.isEmpty() ? " ORDER BY %s DESC".formatted(value) : "",
              suffix);
    }
    if (type == GeneratedSqlType.JSONB) {
      return "CAST(%s AS text)::jsonb".formatted(call.of("count", type));
    }
    return choices.oneOf(
        option(3, () -> call.of(choices.oneOf("max", "min"), type)),
        option(
            when(type == GeneratedSqlType.INTERVAL, 4),
            () -> "justify_hours(%s)".formatted(call.of(choices.oneOf("sum", "avg"), type))),
        option(when(type.isNumber(), 3), () -> narrow.apply("count(*)" + suffix)),
        option(
            when(type.isNumber(), 2),
            () -> narrow.apply(call.of("count", GeneratedSqlType.any(choices)))),
        option(
            when(type.isNumber(), 3),
            () ->
                narrow.apply(
                    call.of(
                        "sum",
                        type == GeneratedSqlType.NUMERIC ? type : GeneratedSqlType.INTEGER))),
        option(when(type == GeneratedSqlType.DOUBLE, 3), () -> call.of("sum", type)),
        option(
            when(type == GeneratedSqlType.NUMERIC, 3),
            () ->
                "%s(%strim_scale(%s))%s"
                    .formatted(
                        choices.oneOf("avg", "avg", "var_pop", "stddev_samp"),
                        distinct,
                        readingLocalColumn(filter.scope(), type),
                        suffix)));
  }

  /**
   * Generates an argument that reads a column of this SELECT. An aggregate that reads only outer
   * columns would belong to the outer query.
   */
  private String readingLocalColumn(GeneratorScope scope, GeneratedSqlType type) {
    if (scope.outer().isEmpty()) {
      return grammar.expression(scope, type);
    }
    if (scope.local().isEmpty()) {
      return type.literal(grammar.choices);
    }
    List<VisibleColumn> own =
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
  private record FilterClause(GeneratorScope scope, String condition) {}

  private interface CallFormatter {
    String of(String function, GeneratedSqlType argument);
  }
}
