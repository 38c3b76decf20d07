package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.Choices.option;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.list;
import static io.stowage.acceptance.sqlfuzz.generate.Grammar.names;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import io.stowage.acceptance.sqlfuzz.generate.Relation.Form;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Generates whole queries: WITH, set operations and VALUES around the SELECTs. */
record Queries(Grammar grammar) {
  /** Two of them shadow stored tables. */
  private static final List<String> WITH_NAMES = List.of("v", "w", "t1", "t2");

  Relation query(Scope scope, List<SqlType> types) {
    return with(
        scope,
        within ->
            grammar.choices.oneOf(
                option(30, () -> new Select(grammar, within, types).any()),
                option(1, () -> values(within, types)),
                grammar.using(
                    Feature.SET_OPERATION,
                    grammar.ifRoom(8),
                    () -> setOperation(within, types, Ordering.any(grammar)))));
  }

  /** A query that has at most one row. */
  Relation singleRow(Scope scope, List<SqlType> types) {
    return with(
        scope,
        within ->
            grammar.choices.oneOf(
                option(30, () -> new Select(grammar, within, types).singleRow()),
                grammar.using(
                    Feature.SET_OPERATION,
                    grammar.ifRoom(3),
                    () -> setOperation(within, types, Ordering.firstRow(grammar.choices)))));
  }

  private Relation with(Scope scope, Function<Scope, Relation> body) {
    Choices choices = grammar.choices;
    List<String> names = new ArrayList<>();
    List<String> definitions = new ArrayList<>();
    Scope within = scope;
    int count =
        choices.oneOf(
            option(10, () -> 0),
            grammar.using(Feature.WITH, grammar.ifRoom(3), () -> 1),
            grammar.using(Feature.WITH, grammar.ifRoom(1), () -> 2));
    for (int i = 0; i < count; i++) {
      Scope before = within;
      within = choices.part("with", () -> define(before, names, definitions));
    }
    Scope complete = within;
    Relation query = choices.part("body", () -> body.apply(complete));
    return count == 0
        ? query
        : new Relation(
            "WITH %s %s".formatted(list(definitions), query.sql()),
            query.outputs(),
            query.form() == Form.SIMPLE ? Form.COMPOUND : query.form());
  }

  private Scope define(Scope scope, List<String> names, List<String> definitions) {
    Choices choices = grammar.choices;
    String name = Grammar.freeName(choices.among(WITH_NAMES), names);
    Relation query = grammar.query(scope, List.of());
    boolean renamed = choices.percent(20);
    List<Output> outputs = renamed ? grammar.named(query.types()) : query.outputs();
    names.add(name);
    definitions.add(
        "%s%s AS %s(%s)"
            .formatted(
                name,
                renamed ? "(%s)".formatted(list(names(outputs))) : "",
                choices.oneOf("", "", "", "", "MATERIALIZED ", "NOT MATERIALIZED "),
                query.asTable()));
    return scope.with(name, new Scope.Table(outputs, false, false));
  }

  private Relation setOperation(Scope scope, List<SqlType> types, Ordering ordering) {
    Choices choices = grammar.choices;
    Relation first = grammar.query(scope, types);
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
    Relation body =
        new Relation(first.asOperand() + String.join("", rest), first.outputs(), Form.COMPOUND);
    List<String> keys =
        ordering.needsKeys() ? List.of(choices.among(names(first.outputs()))) : List.of();
    return ordering.applyTo(body, keys, choices);
  }

  private Relation values(Scope scope, List<SqlType> wanted) {
    Choices choices = grammar.choices;
    List<SqlType> types =
        wanted.isEmpty() ? choices.several(1, 2, () -> SqlType.any(choices)) : wanted;
    Scope within = scope.enter(new Scope.Level(List.of())).in(Feature.SUBQUERY_ELSEWHERE).nested();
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
    List<Output> outputs =
        IntStream.range(0, types.size())
            .mapToObj(i -> new Output("column" + (i + 1), types.get(i)))
            .toList();
    return new Relation("VALUES " + list(rows), outputs, Form.SIMPLE);
  }
}
