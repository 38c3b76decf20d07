package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.Choices.option;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.list;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import java.util.List;

/** Generates subqueries within expressions. Each sees the columns of all the levels around it. */
record Subqueries(Grammar grammar, Scope scope) {
  /**
   * Generates a scalar subquery that never returns two rows where it is evaluated, because SQL does
   * not determine when that error is raised.
   */
  String scalar(SqlType type) {
    return grammar.choices.oneOf(
        option(10, () -> "(%s)".formatted(singleRow(List.of(type)))),
        grammar.using(
            Feature.GUARDED_FAILURE,
            1,
            () ->
                "CASE WHEN (SELECT count(*) FROM (%1$s) z) <= 1 THEN (%1$s) END"
                    .formatted(query(List.of(type)))));
  }

  String predicate() {
    Choices choices = grammar.choices;
    Predicates predicates = new Predicates(grammar, scope);
    return choices.oneOf(
        option(10, () -> "(%sEXISTS (%s))".formatted(predicates.negation(), query(List.of()))),
        option(10, () -> test(1, predicates.negation() + "IN")),
        option(5, () -> test(1, quantified(predicates))),
        option(4, () -> test(choices.between(2, 3), predicates.negation() + "IN")),
        option(1, () -> test(2, quantified(predicates))),
        option(1, () -> rowComparison(predicates)));
  }

  private String quantified(Predicates predicates) {
    return predicates.ordering() + " " + grammar.choices.oneOf("ANY", "ALL", "SOME", "ALL");
  }

  private String test(int width, String operator) {
    List<Term> left = row(width);
    return "(%s %s (%s))".formatted(textOf(left), operator, query(typesOf(left)));
  }

  private String rowComparison(Predicates predicates) {
    List<Term> left = row(2);
    return "(%s %s (%s))".formatted(textOf(left), predicates.ordering(), singleRow(typesOf(left)));
  }

  private List<Term> row(int width) {
    return grammar.choices.several(width, width, () -> grammar.term(scope.nested()));
  }

  private static String textOf(List<Term> row) {
    return row.size() == 1
        ? row.getFirst().sql()
        : "(%s)".formatted(list(row.stream().map(Term::sql).toList()));
  }

  private static List<SqlType> typesOf(List<Term> row) {
    return row.stream().map(Term::type).toList();
  }

  private String query(List<SqlType> types) {
    return grammar.query(scope, types).sql();
  }

  private String singleRow(List<SqlType> types) {
    return grammar.subordinate(() -> new Queries(grammar).singleRow(scope, types)).sql();
  }
}
