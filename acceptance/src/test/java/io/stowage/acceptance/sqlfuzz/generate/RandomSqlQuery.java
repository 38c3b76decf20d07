package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import io.stowage.acceptance.sqlfuzz.database.QueryAnswer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A query that has one right answer, and cannot fail.
 *
 * @param fencedSql the same query, with an OFFSET 0 around each derived table and WITH query, which
 *     keeps PostgreSQL from merging it into its reader
 * @param ordered whether the order of the rows is part of that answer
 */
public record RandomSqlQuery(
    String sql, String fencedSql, boolean ordered, Set<SqlFeature> features) {
  /** The zone that the queries are meant for, which has summer time. */
  public static final String TIME_ZONE = "Europe/Berlin";

  private static final Pattern CHOICE =
      Pattern.compile(
          "GROUP BY|DISTINCT(?! FROM)|UNION(?! ALL)|INTERSECT|EXCEPT|LIMIT|OFFSET|FETCH|OVER|min\\(|max\\(");

  /** Whether a statement has a step that keeps one of several equal values, or orders them. */
  public static boolean choosesAmongEquals(String sql) {
    return CHOICE.matcher(sql).find();
  }

  /**
   * Whether two answers differ only in a choice among equal numbers. ORDER BY alone leaves open
   * just which of them comes first.
   */
  public boolean allowsEither(QueryAnswer.Rows one, QueryAnswer other) {
    return one.hasValuesOf(other, ordered)
        && (choosesAmongEquals(sql) || one.agreesWith(other, false));
  }

  public static RandomSqlQuery draw(
      RecordedChoices choices, QueryFeatureProfile profile, List<TinyRandomTable> tables) {
    Map<String, GeneratorScope.VisibleTable> byName = new LinkedHashMap<>();
    tables.forEach(table -> byName.put(table.name(), table.inScope()));
    SqlGrammarGenerator grammar = new SqlGrammarGenerator(choices, profile);
    GeneratedSubquery query = grammar.query(GeneratorScope.of(byName), List.of());
    return new RandomSqlQuery(
        query
            .sql()
            .replace(GeneratedSubquery.TABLE_START, "")
            .replace(GeneratedSubquery.TABLE_END, ""),
        query
            .sql()
            .replace(GeneratedSubquery.TABLE_START, "SELECT * FROM (")
            .replace(GeneratedSubquery.TABLE_END, ") fence OFFSET 0"),
        query.form() == GeneratedSubquery.Form.TOTALLY_ORDERED,
        grammar.used());
  }
}
