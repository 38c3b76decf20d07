package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.names;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratedSubquery.Form;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Generates whole queries: WITH, set operations and VALUES around the SELECTs. */
record QueryExpressionGenerator(SqlGrammarGenerator grammar) {
  /** Two of them shadow stored tables. */
  private static final List<String> WITH_NAMES = List.of("v", "w", "t1", "t2");

  GeneratedSubquery query(GeneratorScope scope, List<GeneratedSqlType> types) {
    return with(
        scope,
        within ->
            grammar.choices.oneOf(
                option(30, () -> new SelectGenerator(grammar, within, types).any()),
                option(1, () -> values(within, types)),
                grammar.using(
                    SqlFeature.SET_OPERATION,
                    grammar.ifRoom(8),
                    () -> setOperation(within, types, OrderByGenerator.any(grammar)))));
  }

  /** A query that has at most one row. */
  GeneratedSubquery singleRow(GeneratorScope scope, List<GeneratedSqlType> types) {
    return with(
        scope,
        within ->
            grammar.choices.oneOf(
                option(30, () -> new SelectGenerator(grammar, within, types).singleRow()),
                grammar.using(
                    SqlFeature.SET_OPERATION,
                    grammar.ifRoom(3),
                    () ->
                        setOperation(within, types, OrderByGenerator.firstRow(grammar.choices)))));
  }

  private GeneratedSubquery with(
      GeneratorScope scope, Function<GeneratorScope, GeneratedSubquery> body) {
    RecordedChoices choices = grammar.choices;
    List<String> names = new ArrayList<>();
    List<String> definitions = new ArrayList<>();
    GeneratorScope within = scope;
    int count =
        choices.oneOf(
            option(10, () -> 0),
            grammar.using(SqlFeature.WITH, grammar.ifRoom(3), () -> 1),
            grammar.using(SqlFeature.WITH, grammar.ifRoom(1), () -> 2));
    for (int i = 0; i < count; i++) {
      GeneratorScope before = within;
      within = choices.part("with", () -> define(before, names, definitions));
    }
    GeneratorScope complete = within;
    GeneratedSubquery query = choices.part("body", () -> body.apply(complete));
    return count == 0
        ? query
        : new GeneratedSubquery(
            "WITH %s %s".formatted(list(definitions), query.sql()),
            query.outputs(),
            query.form() == Form.SIMPLE ? Form.COMPOUND : query.form());
  }

  private GeneratorScope define(
      GeneratorScope scope, List<String> names, List<String> definitions) {
    RecordedChoices choices = grammar.choices;
    String name = SqlGrammarGenerator.freeName(choices.among(WITH_NAMES), names);
    GeneratedSubquery query = grammar.query(scope, List.of());
    boolean renamed = choices.percent(20);
    List<GeneratedOutputColumn> outputs = renamed ? grammar.named(query.types()) : query.outputs();
    names.add(name);
    definitions.add(
        "%s%s AS %s(%s)"
            .formatted(
                name,
                renamed ? "(%s)".formatted(list(names(outputs))) : "",
                choices.oneOf("", "", "", "", "MATERIALIZED ", "NOT MATERIALIZED "),
                query.asTable()));
    return scope.with(name, new GeneratorScope.VisibleTable(outputs, false, false));
  }

  private GeneratedSubquery setOperation(
      GeneratorScope scope, List<GeneratedSqlType> types, OrderByGenerator ordering) {
    RecordedChoices choices = grammar.choices;
    GeneratedSubquery first = grammar.query(scope, types);
    List<String> rest =
        choices.several(
            1,
            choices.percent(20) ? 2 : 1,
            () ->
                " %s%s %s"
                    .formatted(
                        choices.oneOf("UNION", "UNION", "EXCEPT", "INTERSECT"),
                        choices.oneOf("", " ALL"),
                        grammar.query(scope, first.types()).asOperand()));
    GeneratedSubquery body =
        new GeneratedSubquery(
            first.asOperand() + String.join("", rest), first.outputs(), Form.COMPOUND);
    List<String> keys =
        ordering.needsKeys() ? List.of(choices.among(names(first.outputs()))) : List.of();
    return ordering.applyTo(body, keys, choices);
  }

  private GeneratedSubquery values(GeneratorScope scope, List<GeneratedSqlType> wanted) {
    RecordedChoices choices = grammar.choices;
    List<GeneratedSqlType> types =
        wanted.isEmpty() ? choices.several(1, 2, () -> GeneratedSqlType.any(choices)) : wanted;
    GeneratorScope within =
        scope
            .enter(new GeneratorScope.QueryLevel(List.of()))
            .in(SqlFeature.SUBQUERY_ELSEWHERE)
            .nested();
    List<String> rows =
        choices.several(
            1,
            3,
            () ->
                "(%s)"
                    .formatted(
                        list(
                            types.stream()
                                .map(type -> grammar.expression(within, type))
                                .toList())));
    List<GeneratedOutputColumn> outputs =
        IntStream.range(0, types.size())
            .mapToObj(i -> new GeneratedOutputColumn("column" + (i + 1), types.get(i)))
            .toList();
    return new GeneratedSubquery("VALUES " + list(rows), outputs, Form.SIMPLE);
  }
}
