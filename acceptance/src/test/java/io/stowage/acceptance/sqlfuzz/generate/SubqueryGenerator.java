package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.List;

/** Generates subqueries within expressions. Each sees the columns of all the levels around it. */
record SubqueryGenerator(SqlGrammarGenerator grammar, GeneratorScope scope) {
  /**
   * Generates a scalar subquery that never returns two rows where it is evaluated, because SQL does
   * not determine when that error is raised.
   */
  String scalar(GeneratedSqlType type) {
    return grammar.choices.oneOf(
        option(10, () -> "(%s)".formatted(singleRow(List.of(type)))),
        grammar.using(
            SqlFeature.GUARDED_FAILURE,
            1,
            () ->
                "CASE WHEN (SELECT count(*) FROM (%1$s) z) <= 1 THEN (%1$s) END"
                    .formatted(query(List.of(type)))));
  }

  String predicate() {
    RecordedChoices choices = grammar.choices;
    PredicateGenerator predicates = new PredicateGenerator(grammar, scope);
    return choices.oneOf(
        option(10, () -> "(%sEXISTS (%s))".formatted(predicates.negation(), query(List.of()))),
        option(10, () -> test(1, predicates.negation() + "IN")),
        option(5, () -> test(1, quantified(predicates))),
        option(4, () -> test(choices.between(2, 3), predicates.negation() + "IN")),
        option(1, () -> test(2, quantified(predicates))),
        option(1, () -> rowComparison(predicates)));
  }

  private String quantified(PredicateGenerator predicates) {
    return predicates.ordering() + " " + grammar.choices.oneOf("ANY", "ALL", "SOME", "ALL");
  }

  private String test(int width, String operator) {
    List<GeneratedExpression> left = row(width);
    return "(%s %s (%s))".formatted(textOf(left), operator, query(typesOf(left)));
  }

  private String rowComparison(PredicateGenerator predicates) {
    List<GeneratedExpression> left = row(2);
    return "(%s %s (%s))".formatted(textOf(left), predicates.ordering(), singleRow(typesOf(left)));
  }

  private List<GeneratedExpression> row(int width) {
    return grammar.choices.several(width, width, () -> grammar.term(scope.nested()));
  }

  private static String textOf(List<GeneratedExpression> row) {
    return row.size() == 1
        ? row.getFirst().sql()
        : "(%s)".formatted(list(row.stream().map(GeneratedExpression::sql).toList()));
  }

  private static List<GeneratedSqlType> typesOf(List<GeneratedExpression> row) {
    return row.stream().map(GeneratedExpression::type).toList();
  }

  private String query(List<GeneratedSqlType> types) {
    return grammar.query(scope, types).sql();
  }

  private String singleRow(List<GeneratedSqlType> types) {
    return grammar
        .nestedQuery(() -> new QueryExpressionGenerator(grammar).singleRow(scope, types))
        .sql();
  }
}
