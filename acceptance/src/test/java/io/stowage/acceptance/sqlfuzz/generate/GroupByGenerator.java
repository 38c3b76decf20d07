package io.stowage.acceptance.sqlfuzz.generate;

import static io.stowage.acceptance.sqlfuzz.choice.RecordedChoices.option;
import static io.stowage.acceptance.sqlfuzz.generate.SqlGrammarGenerator.list;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.generate.GeneratorScope.VisibleColumn;
import java.util.ArrayList;
import java.util.List;

/** Generates the keys of one SELECT's GROUP BY, and keeps track of what they leave to be read. */
final class GroupByGenerator {
  private final SqlGrammarGenerator grammar;
  private final RecordedChoices choices;
  private final GeneratorScope rows;
  private final List<GeneratedExpression> keys = new ArrayList<>();
  private boolean inSets;

  /**
   * A generated GROUP BY clause.
   *
   * @param elements keys, and grouping sets of keys. With none, all rows are one group.
   * @param scope of HAVING and of the select list
   */
  record GroupByClause(List<String> elements, GeneratorScope scope) {}

  GroupByGenerator(SqlGrammarGenerator grammar, GeneratorScope rows) {
    this.grammar = grammar;
    this.choices = grammar.choices;
    this.rows = rows.in(SqlFeature.SUBQUERY_ELSEWHERE).nested();
  }

  GroupByClause total() {
    return clause(List.of(), false);
  }

  GroupByClause by(GeneratedExpression key) {
    keys.add(key);
    return clause(List.of(key.sql()), false);
  }

  GroupByClause plain() {
    return clause(choices.several(1, 2, this::key), false);
  }

  GroupByClause sets() {
    inSets = true;
    String first = sets(true);
    return clause(
        choices.oneOf(
            option(6, () -> List.of(first)),
            option(2, () -> List.of(key(), first)),
            option(1, () -> List.of(first, sets(false)))),
        true);
  }

  private String sets(boolean mayNest) {
    return choices.part(
        "sets",
        () ->
            choices.oneOf(
                option(4, () -> "ROLLUP (%s)".formatted(list(choices.several(1, 3, this::unit)))),
                option(2, () -> "CUBE (%s)".formatted(list(choices.several(1, 2, this::unit)))),
                option(
                    4,
                    () ->
                        "GROUPING SETS (%s)"
                            .formatted(list(choices.several(1, 3, () -> set(mayNest)))))));
  }

  private String set(boolean mayNest) {
    return choices.oneOf(
        option(8, () -> "(%s)".formatted(list(choices.several(0, 2, this::key)))),
        option(SqlGrammarGenerator.when(mayNest, 1), () -> sets(false)));
  }

  private String unit() {
    return choices.percent(15) ? "(%s, %s)".formatted(key(), key()) : key();
  }

  /** A key may be given twice. */
  private String key() {
    GeneratedExpression key =
        choices.part(
            "key",
            () ->
                choices.oneOf(
                    option(7, () -> grammar.column(rows.local())),
                    option(2, this::expression),
                    option(
                        SqlGrammarGenerator.when(!keys.isEmpty(), 1), () -> choices.among(keys))));
    keys.add(key);
    return key.sql();
  }

  /**
   * A bare name that is not this level's would mean an output of that name, so it is cast.
   *
   * <p>A key of a grouping set always depends on the row. Standard SQL has no constant keys, and
   * PostgreSQL 15 returns one as NULL but sorts it, and removes duplicates, as if it never were.
   */
  private GeneratedExpression expression() {
    GeneratedExpression key = grammar.key(rows);
    if (inSets
        && rows.local().stream().noneMatch(column -> column.spellings().contains(key.sql()))) {
      String column = grammar.column(rows.local()).sql();
      return new GeneratedExpression(
          "CASE WHEN %s IS NOT NULL THEN %s END".formatted(column, key.sql()), key.type());
    }
    boolean outer =
        rows.outer().stream().anyMatch(column -> column.spellings().contains(key.sql()));
    return outer ? new GeneratedExpression(key.type().cast(key.sql()), key.type()) : key;
  }

  private GroupByClause clause(List<String> elements, boolean hasSets) {
    List<FromClauseColumn> readable =
        rows.local().stream()
            .filter(
                column ->
                    keys.stream()
                        .map(GeneratedExpression::sql)
                        .anyMatch(column.spellings()::contains))
            .map(VisibleColumn::column)
            .toList();
    return new GroupByClause(
        elements, rows.grouped(readable, keys.stream().distinct().toList(), hasSets));
  }
}
