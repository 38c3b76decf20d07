package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.FromClauseGenerator.FromItem;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.QueryLevel;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates one statement that changes rows, from the expressions and subqueries of queries. */
final class RowChangeGenerator {
  private static final String ALIAS = "target";

  private final SqlGrammarGenerator grammar;
  private final RecordedChoices choices;
  private final String table;
  private final List<FromClauseColumn> columns;
  private final GeneratorScope outer;
  private final String with;

  RowChangeGenerator(
      SqlGrammarGenerator grammar, TinyRandomTable target, List<TinyRandomTable> tables) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.table = target.name();
    this.columns =
        target.inScope().columns().stream()
            .map(column -> new FromClauseColumn(ALIAS, column))
            .toList();
    Map<String, GeneratorScope.VisibleTable> visible = new LinkedHashMap<>();
    // Earlier changes may have ended their keys.
    tables.forEach(
        each ->
            visible.put(
                each.name(),
                new GeneratorScope.VisibleTable(each.inScope().columns(), true, false)));
    GeneratorScope stored = GeneratorScope.of(visible);
    if (choices.percent(15)) {
      // A WITH query hides a table from every part of the statement but its target.
      String name = choices.oneOf("w", table);
      GeneratedSubquery query = grammar.query(stored, List.of());
      with = "WITH %s AS (%s) ".formatted(name, query.sql());
      outer = stored.with(name, new GeneratorScope.VisibleTable(query.outputs(), false, false));
    } else {
      with = "";
      outer = stored;
    }
  }

  RandomRowChange any() {
    return choices.oneOf(
        option(10, this::delete),
        option(15, this::update),
        option(24, this::merge),
        option(
            1,
            () ->
                new RandomRowChange("TRUNCATE", "TRUNCATE " + table, Optional.empty(), Set.of())));
  }

  private RandomRowChange delete() {
    Optional<FromItem> source =
        choices.maybe(40, "using", new FromClauseGenerator(grammar, outer)::any);
    return change(
        "DELETE",
        "FROM %s %s%s WHERE %s"
            .formatted(
                table, ALIAS, source.map(it -> " USING " + it.sql()).orElse(""), condition(source)),
        Optional.empty());
  }

  private RandomRowChange update() {
    Optional<FromItem> source =
        choices.maybe(45, "from", new FromClauseGenerator(grammar, outer)::any);
    String condition = condition(source);
    Map<String, String> values = values(scopeWith(source));
    return change(
        "UPDATE",
        "%s AS %s %s%s WHERE %s"
            .formatted(
                table,
                ALIAS,
                set(values),
                source.map(it -> " FROM " + it.sql()).orElse(""),
                condition),
        source.map(
            it ->
                "SELECT 1 FROM pg_temp.%s %s, %s WHERE %s GROUP BY %2$s.ctid HAVING count(DISTINCT ROW(%s)::text) > 1"
                    .formatted(
                        table,
                        ALIAS,
                        it.sql(),
                        condition,
                        list(List.copyOf(values.values())).replace("DEFAULT", "0"))));
  }

  private RandomRowChange merge() {
    FromItem source = new FromClauseGenerator(grammar, outer).single();
    StringBuilder sql =
        new StringBuilder(
            "INTO %s %s USING %s ON %s"
                .formatted(table, ALIAS, source.sql(), condition(Optional.of(source))));
    Set<Boolean> closed = new HashSet<>();
    for (int clauses = choices.between(1, 4); clauses > 0; clauses--) {
      boolean matched = choices.percent(60);
      GeneratorScope scope =
          matched ? scopeWith(Optional.of(source)) : outer.enter(new QueryLevel(source.columns()));
      if (!closed.contains(matched)) {
        boolean always = choices.percent(50) && closed.add(matched);
        sql.append(
            " WHEN %sMATCHED%s THEN %s"
                .formatted(
                    matched ? "" : "NOT ",
                    always ? "" : " AND " + grammar.predicate(scope),
                    action(matched, scope)));
      }
    }
    return change("MERGE", sql.toString(), Optional.empty());
  }

  private String action(boolean matched, GeneratorScope scope) {
    if (choices.percent(10)) {
      return "DO NOTHING";
    }
    if (matched) {
      return choices.percent(30) ? "DELETE" : "UPDATE " + set(values(scope));
    }
    Map<String, String> values = values(scope);
    return choices.percent(5)
        ? "INSERT DEFAULT VALUES"
        : "INSERT (%s) VALUES (%s)"
            .formatted(list(List.copyOf(values.keySet())), list(List.copyOf(values.values())));
  }

  private String condition(Optional<FromItem> source) {
    GeneratorScope scope = scopeWith(source);
    if (source.isEmpty()) {
      return grammar.predicate(scope);
    }
    Map<Boolean, List<VisibleColumn>> isOfTarget =
        scope.local().stream()
            .collect(Collectors.partitioningBy(own -> columns.contains(own.column())));
    String link =
        new PredicateGenerator(grammar, scope)
            .link(
                isOfTarget.getOrDefault(true, List.of()),
                isOfTarget.getOrDefault(false, List.of()),
                90);
    return choices.percent(35) ? link + " AND " + grammar.predicate(scope) : link;
  }

  /** Values for some of the target's columns, by name. */
  private Map<String, String> values(GeneratorScope scope) {
    Map<String, String> values = new LinkedHashMap<>();
    for (FromClauseColumn column : choices.several(1, 4, () -> choices.among(columns))) {
      values.put(
          column.name(), choices.percent(4) ? "DEFAULT" : grammar.expression(scope, column.type()));
    }
    return values;
  }

  private String set(Map<String, String> values) {
    return values.size() > 1 && choices.percent(25)
        ? "SET (%s) = (%s)"
            .formatted(list(List.copyOf(values.keySet())), list(List.copyOf(values.values())))
        : "SET "
            + list(
                values.entrySet().stream().map(it -> it.getKey() + " = " + it.getValue()).toList());
  }

  private GeneratorScope scopeWith(Optional<FromItem> source) {
    return outer.enter(
        new QueryLevel(
            Stream.concat(columns.stream(), source.stream().flatMap(it -> it.columns().stream()))
                .toList()));
  }

  private RandomRowChange change(String verb, String rest, Optional<String> ambiguity) {
    UnaryOperator<String> complete =
        sql ->
            (with + sql)
                .replace(GeneratedSubquery.TABLE_START, "")
                .replace(GeneratedSubquery.TABLE_END, "");
    return new RandomRowChange(
        verb, complete.apply(verb + " " + rest), ambiguity.map(complete), grammar.used());
  }
}
