package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A query that has one right answer, and cannot fail.
 *
 * @param fencedSql the same query, with an OFFSET 0 around each derived table and WITH query, which
 *     keeps PostgreSQL from merging it into its reader
 * @param ordered whether the order of the rows is part of that answer
 */
public record RandomQuery(String sql, String fencedSql, boolean ordered, Set<Feature> features) {
  public static RandomQuery draw(Choices choices, Profile profile, List<TinyTable> tables) {
    Map<String, Scope.Table> byName = new LinkedHashMap<>();
    tables.forEach(table -> byName.put(table.name(), table.inScope()));
    Grammar grammar = new Grammar(choices, profile);
    Relation query = grammar.query(Scope.of(byName), List.of());
    return new RandomQuery(
        query.sql().replace(Relation.TABLE_START, "").replace(Relation.TABLE_END, ""),
        query
            .sql()
            .replace(Relation.TABLE_START, "SELECT * FROM (")
            .replace(Relation.TABLE_END, ") fence OFFSET 0"),
        query.form() == Relation.Form.TOTALLY_ORDERED,
        grammar.used());
  }
}
