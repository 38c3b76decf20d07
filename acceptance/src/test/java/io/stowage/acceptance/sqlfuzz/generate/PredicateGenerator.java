package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.List;

/** Generates conditions. Many of them can be true of a NULL. */
record PredicateGenerator(SqlGrammarGenerator grammar, GeneratorScope scope) {
  String any() {
    RecordedChoices choices = grammar.choices;
    return choices.oneOf(
        option(1, () -> GeneratedSqlType.BOOLEAN.literal(choices)),
        option(14, () -> "(%s IS %sNULL)".formatted(term().sql(), negation())),
        option(35, this::comparison),
        option(
            SqlGrammarGenerator.when(!scope.references().isEmpty(), 10),
            () -> toleratingNull(scope.references())),
        option(6, this::membership),
        grammar.using(
            SqlFeature.NESTED_DATA,
            grammar.ifShallow(scope, 15),
            () -> new NestedValueGenerator(grammar, scope).value(GeneratedSqlType.BOOLEAN)),
        option(3, this::rowComparison),
        option(grammar.ifShallow(scope, 25), this::connective),
        option(grammar.ifShallow(scope, 6), () -> "(NOT %s)".formatted(operand())),
        option(
            grammar.ifShallow(scope, 5),
            () ->
                "(%s IS %s%s)"
                    .formatted(operand(), negation(), choices.oneOf("TRUE", "FALSE", "UNKNOWN"))),
        option(
            grammar.ifShallow(scope, 8),
            () ->
                choices.part(
                    "expression",
                    new TypedExpressionGenerator(grammar, scope, GeneratedSqlType.BOOLEAN)::any)),
        option(
            1,
            () ->
                "(%s %sLIKE %s)"
                    .formatted(
                        operand(GeneratedSqlType.TEXT), negation(), choices.oneOf("'a%'", "'_'"))),
        grammar.using(
            scope.subqueries(),
            grammar.ifRoom(scope.nesting() < 2 ? 70 : 20),
            () -> new SubqueryGenerator(grammar, scope).predicate()));
  }

  /** Compares a column of one list with a column of the other, as joins and correlations do. */
  String link(List<VisibleColumn> some, List<VisibleColumn> others, int percentEqual) {
    List<VisibleColumn> linkable =
        some.stream().filter(one -> !partners(one, others).isEmpty()).toList();
    if (linkable.isEmpty()) {
      return "true";
    }
    VisibleColumn one = grammar.choices.among(linkable);
    String operator = grammar.choices.percent(100 - percentEqual) ? comparator() : "=";
    return "%s %s %s"
        .formatted(grammar.spell(one).sql(), operator, grammar.column(partners(one, others)).sql());
  }

  String ordering() {
    return grammar.choices.oneOf("=", "=", "<>", "<", "<=", ">", ">=");
  }

  String negation() {
    return grammar.choices.oneOf("", "NOT ");
  }

  private static List<VisibleColumn> partners(VisibleColumn one, List<VisibleColumn> others) {
    return others.stream().filter(other -> other.type().comparesWith(one.type())).toList();
  }

  private String comparator() {
    return grammar.choices.oneOf(
        option(5, this::ordering), option(1, () -> "IS %sDISTINCT FROM".formatted(negation())));
  }

  private String comparison() {
    GeneratedExpression left = term();
    String right =
        grammar.choices.percent(60) ? operand(left.type()) : left.type().literal(grammar.choices);
    return "(%s %s %s)".formatted(left.sql(), comparator(), right);
  }

  /** A condition that a NULL in one of these columns passes. */
  String toleratingNull(List<VisibleColumn> columns) {
    GeneratedExpression term = grammar.column(columns);
    String template =
        grammar.choices.oneOf(
            "(%1$s IS NULL)",
            "(%1$s IS NULL OR %1$s %2$s %3$s)",
            "(%1$s IS NULL OR %1$s %2$s %3$s)",
            "((%1$s %2$s %3$s) IS NOT FALSE)");
    return template.formatted(term.sql(), ordering(), term.type().literal(grammar.choices));
  }

  private String membership() {
    RecordedChoices choices = grammar.choices;
    GeneratedExpression left = term();
    return choices.oneOf(
        option(
            2,
            () ->
                "(%s %sIN (%s))"
                    .formatted(
                        left.sql(),
                        negation(),
                        list(
                            choices.several(
                                1, 3, () -> choices.percent(10) ? "NULL" : operand(left.type()))))),
        option(
            1,
            () ->
                "(%s %sBETWEEN %s AND %s)"
                    .formatted(
                        left.sql(), negation(), operand(left.type()), operand(left.type()))));
  }

  private String rowComparison() {
    GeneratedExpression first = term();
    GeneratedExpression second = term();
    return "((%s, %s) %s (%s, %s))"
        .formatted(
            first.sql(), second.sql(), comparator(), operand(first.type()), operand(second.type()));
  }

  /** A third operand comes without parentheses, to try the parser's precedence. */
  private String connective() {
    RecordedChoices choices = grammar.choices;
    String first = operand();
    List<String> rest =
        choices.several(
            1,
            choices.percent(20) ? 2 : 1,
            () -> choices.oneOf(" OR ", " OR ", " AND ") + operand());
    return "(" + first + String.join("", rest) + ")";
  }

  private GeneratedExpression term() {
    return grammar.term(scope.nested());
  }

  private String operand() {
    return grammar.predicate(scope.nested());
  }

  private String operand(GeneratedSqlType type) {
    return grammar.expression(scope.nested(), type);
  }
}
