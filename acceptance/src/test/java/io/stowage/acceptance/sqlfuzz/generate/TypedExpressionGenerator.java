package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.when;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.List;
import java.util.function.Supplier;

/** Generates values of one type. They stay small, so that nothing overflows by chance. */
record TypedExpressionGenerator(
    SqlGrammarGenerator grammar, GeneratorScope scope, GeneratedSqlType type) {
  String any() {
    RecordedChoices choices = grammar.choices;
    List<VisibleColumn> local = accepted(scope.local());
    List<VisibleColumn> outer = accepted(scope.outer());
    List<VisibleColumn> aggregable = accepted(scope.outerAggregable());
    List<String> keys =
        scope.groups().stream()
            .flatMap(groups -> groups.repeatableKeys().stream())
            .filter(key -> type.accepts(key.type()))
            .map(GeneratedExpression::sql)
            .toList();
    List<String> risky =
        scope.guards().stream().flatMap(guard -> guard.risky(scope).stream()).toList();
    boolean mayFail = type.accepts(GeneratedSqlType.INTEGER);
    boolean mayGuard = !ErrorGuardCondition.subjects(scope.references()).isEmpty();
    return choices.oneOf(
        option(10, () -> type.literal(choices)),
        option(when(!local.isEmpty(), 60), () -> grammar.column(local).sql()),
        option(when(!outer.isEmpty(), 20), () -> grammar.column(outer).sql()),
        option(1, () -> type.cast("NULL")),
        option(when(!keys.isEmpty(), 15), () -> choices.among(keys)),
        option(when(mayFail && !risky.isEmpty(), 70), () -> choices.among(risky)),
        option(
            when(scope.groups().isPresent(), 70),
            () ->
                new AggregateCallGenerator(grammar, scope.groups().orElseThrow().input())
                    .ofGroup(type, scope.groups().orElseThrow())),
        option(
            when(!aggregable.isEmpty() && type.hasExtremes(), 1),
            () -> "max(%s)".formatted(grammar.column(aggregable).sql())),
        grammar.using(
            SqlFeature.WINDOW,
            when(scope.windows().isPresent(), 50),
            () -> scope.windows().orElseThrow().function(type)),
        grammar.using(
            scope.subqueries(),
            grammar.ifRoom(scope.nesting() < 2 ? 30 : 8),
            () -> new SubqueryGenerator(grammar, scope).scalar(type)),
        option(
            grammar.ifShallow(scope, 30 + grammar.weight(SqlFeature.OUTER_JOIN, 10)),
            this::conditional),
        option(grammar.ifShallow(scope, 20), this::computed),
        grammar.using(
            SqlFeature.NESTED_DATA,
            when(NestedValueGenerator.canMake(type), grammar.ifShallow(scope, 25)),
            () -> new NestedValueGenerator(grammar, scope).value(type)),
        grammar.using(
            SqlFeature.GUARDED_FAILURE,
            when(mayGuard, grammar.ifShallow(scope, 25)),
            this::guarded));
  }

  private List<VisibleColumn> accepted(List<VisibleColumn> references) {
    return references.stream().filter(reference -> type.accepts(reference.type())).toList();
  }

  /**
   * Generates COALESCE, CASE and their like. They can turn a NULL into a value, so they show
   * whether a row was padded by an outer join or is missing.
   */
  private String conditional() {
    RecordedChoices choices = grammar.choices;
    return choices.oneOf(
        option(8, () -> "coalesce(%s, %s)".formatted(operand(), type.literal(choices))),
        option(4, () -> "coalesce(%s)".formatted(list(choices.several(2, 3, this::operand)))),
        option(8, this::searchedCase),
        option(2, this::simpleCase),
        option(2, () -> "nullif(%s, %s)".formatted(operand(), operand())),
        option(
            2,
            () ->
                "%s(%s, %s)".formatted(choices.oneOf("least", "greatest"), operand(), operand())));
  }

  private String searchedCase() {
    List<String> branches = grammar.choices.several(1, 2, () -> branch(scope.nested()));
    return "CASE %s%s END".formatted(String.join(" ", branches), otherwise(scope.nested()));
  }

  private String simpleCase() {
    GeneratedExpression subject = grammar.term(scope.nested());
    return "CASE %s WHEN %s THEN %s%s END"
        .formatted(subject.sql(), operand(subject.type()), operand(), otherwise(scope.nested()));
  }

  private String guarded() {
    ErrorGuardCondition guard =
        ErrorGuardCondition.draw(
            grammar.choices, scope, ErrorGuardCondition.subjects(scope.references()));
    GeneratorScope safe = scope.under(guard);
    return grammar.choices.oneOf(
        option(
            2,
            () ->
                "CASE WHEN %s THEN %s%s END"
                    .formatted(
                        guard.safe(),
                        grammar.expression(safe.nested(), type),
                        otherwise(scope.nested()))),
        option(
            2,
            () ->
                "CASE WHEN %s THEN %s %s%s END"
                    .formatted(
                        guard.unsafe(),
                        type.literal(grammar.choices),
                        branch(safe.nested()),
                        otherwise(safe.nested()))),
        option(
            1,
            () ->
                "coalesce(CASE WHEN %s THEN %s END, %s)"
                    .formatted(
                        guard.unsafe(),
                        type.literal(grammar.choices),
                        grammar.expression(safe.nested(), type))));
  }

  private String branch(GeneratorScope within) {
    return "WHEN %s THEN %s".formatted(grammar.predicate(within), grammar.expression(within, type));
  }

  private String otherwise(GeneratorScope within) {
    return grammar
        .choices
        .maybe(65, "else", () -> " ELSE " + grammar.expression(within, type))
        .orElse("");
  }

  private String computed() {
    return switch (type) {
      case INTEGER, BIGINT, NUMERIC, DOUBLE -> arithmetic();
      case TEXT -> text();
      case DATE -> "(%s + %s)".formatted(operand(), operand(GeneratedSqlType.INTEGER));
      case BOOLEAN -> operand();
      case INTEGERS, TEXTS -> new NestedValueGenerator(grammar, scope).value(type);
      case TIMESTAMPTZ -> instant();
      case REAL ->
          "(%s %s %s)".formatted(operand(), grammar.choices.oneOf("+", "-", "*"), operand());
      case UUID -> "md5(%s)::uuid".formatted(operand(GeneratedSqlType.TEXT));
      case CHAR, VARCHAR -> type.cast("%s || ' '".formatted(operand(GeneratedSqlType.TEXT)));
      case TIME ->
          grammar.choices.percent(50)
              ? type.cast(operand(GeneratedSqlType.TIMESTAMPTZ))
              : "(%s + %s)".formatted(operand(), interval());
      case SECONDS -> type.cast("%s + %s / 7".formatted(operand(), interval()));
      case INTERVAL -> "justify_hours(%s)".formatted(interval());
      case JSONB ->
          grammar.choices.percent(50)
              ? "(%s -> %s)".formatted(operand(), grammar.choices.oneOf("'a'", "0"))
              : type.cast(GeneratedSqlType.TEXT.cast(operand(GeneratedSqlType.INTEGER)));
    };
  }

  private String instant() {
    RecordedChoices choices = grammar.choices;
    return choices.oneOf(
        option(5, () -> "(%s %s %s)".formatted(operand(), choices.oneOf("+", "-"), interval())),
        option(
            1,
            () ->
                "date_trunc('day', %s)"
                    .formatted(choices.percent(50) ? operand() : operand(GeneratedSqlType.DATE))));
  }

  /** One in any form, which therefore stands only within other expressions. */
  private String interval() {
    RecordedChoices choices = grammar.choices;
    Supplier<String> literal =
        () ->
            "INTERVAL '%s'"
                .formatted(choices.oneOf("1 day", "23 hours", "1 01:00:00", "-1 day 30 hours"));
    Supplier<String> multiple =
        () -> "%s * %s".formatted(operand(GeneratedSqlType.INTEGER), literal.get());
    Supplier<String> difference =
        () ->
            "(%s - %s)"
                .formatted(
                    operand(GeneratedSqlType.TIMESTAMPTZ), operand(GeneratedSqlType.TIMESTAMPTZ));
    return choices.oneOf(
        option(3, literal),
        option(2, multiple),
        option(2, difference),
        option(2, () -> "(%s + %s)".formatted(operand(GeneratedSqlType.INTERVAL), literal.get())),
        option(1, () -> "coalesce(%s, %s)".formatted(multiple.get(), literal.get())),
        option(1, () -> "greatest(%s, INTERVAL '1 day 00:00:01')".formatted(difference.get())),
        option(
            1,
            () ->
                "CASE WHEN %s THEN %s ELSE %s END"
                    .formatted(grammar.predicate(scope.nested()), literal.get(), multiple.get())));
  }

  /**
   * The digits of these depend on their operands' scales, which an earlier step may have chosen.
   */
  private String rounding() {
    RecordedChoices choices = grammar.choices;
    Supplier<String> fixed = () -> "trim_scale(%s)".formatted(operand());
    return choices.oneOf(
        option(4, () -> "(%s / nullif(%s, 0))".formatted(fixed.get(), fixed.get())),
        option(1, () -> "sqrt(abs(%s))".formatted(fixed.get())),
        option(2, () -> "round(%s, %d)".formatted(operand(), choices.between(0, 3))));
  }

  private String arithmetic() {
    RecordedChoices choices = grammar.choices;
    return choices.oneOf(
        option(10, () -> "(%s %s %s)".formatted(operand(), choices.oneOf("+", "-"), operand())),
        option(2, () -> "(%s - %s * %s)".formatted(operand(), operand(), type.literal(choices))),
        option(2, () -> "%s(%s)".formatted(choices.oneOf("abs", "- "), operand())),
        option(when(type == GeneratedSqlType.NUMERIC, 12), this::rounding),
        option(
            when(type.isWhole(), 3),
            () -> "(%s %s 2)".formatted(operand(), choices.oneOf("%", "/"))),
        option(
            when(type.isWhole(), 1), () -> "(%s / nullif(%s, 0))".formatted(operand(), operand())),
        option(
            2,
            () ->
                type.cast(
                    operand(
                        type == GeneratedSqlType.INTEGER
                            ? GeneratedSqlType.NUMERIC
                            : GeneratedSqlType.BIGINT))),
        option(1, () -> GeneratedSqlType.INTEGER.cast(operand(GeneratedSqlType.BOOLEAN))),
        option(
            1,
            () ->
                GeneratedSqlType.INTEGER.cast(
                    "extract(%s FROM %s)".formatted(choices.oneOf("day", "hour"), interval()))),
        option(
            1,
            () ->
                GeneratedSqlType.INTEGER.cast(
                    "%s IN (0.1, 0.2, 1)".formatted(operand(GeneratedSqlType.REAL)))),
        option(
            1,
            () ->
                GeneratedSqlType.INTEGER.cast(
                    "%s %s %s".formatted(interval(), choices.oneOf("=", "<"), interval()))),
        option(1, () -> "length(%s)".formatted(operand(GeneratedSqlType.TEXT))),
        option(
            1,
            () ->
                "(%s - %s)"
                    .formatted(operand(GeneratedSqlType.DATE), operand(GeneratedSqlType.DATE))));
  }

  private String text() {
    return grammar.choices.oneOf(
        option(3, () -> "(%s || %s)".formatted(operand(), operand())),
        option(2, () -> "concat(%s, %s)".formatted(operand(), operand(GeneratedSqlType.BIGINT))),
        option(
            1,
            () ->
                type.cast(
                    operand(
                        grammar.choices.among(
                            List.of(
                                GeneratedSqlType.CHAR,
                                GeneratedSqlType.UUID,
                                GeneratedSqlType.VARCHAR,
                                GeneratedSqlType.TIME,
                                GeneratedSqlType.JSONB,
                                GeneratedSqlType.TIMESTAMPTZ))))),
        option(1, () -> type.cast(interval())),
        option(1, () -> "upper(%s)".formatted(operand())),
        option(1, () -> "substr(%s, 1, 1)".formatted(operand())),
        option(2, () -> type.cast(operand(GeneratedSqlType.BIGINT))));
  }

  private String operand() {
    return operand(type);
  }

  private String operand(GeneratedSqlType wanted) {
    return grammar.expression(scope.nested(), wanted);
  }
}
