package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * What one query may use. It stays the same while the query is shrunk.
 *
 * <p>A wrong row in one corner of a query that uses everything is mostly lost before it reaches the
 * result. So many profiles allow few features and plain expressions, and use those features often.
 *
 * @param emphasis for each feature, the factor on its usual frequency, which may be zero
 * @param mostQueries about how many SELECTs the query may have
 * @param deepestQuery how many of them may be nested
 * @param deepestOperator how many operators may be nested
 */
public record QueryFeatureProfile(
    Map<SqlFeature, Integer> emphasis, int mostQueries, int deepestQuery, int deepestOperator) {
  private static final int STRONG = 4;

  /** The features that decide the shape of the plan, rather than add one operator to it. */
  private static final List<SqlFeature> STRUCTURAL =
      List.of(
          SqlFeature.OUTER_JOIN,
          SqlFeature.DERIVED_TABLE,
          SqlFeature.LATERAL,
          SqlFeature.SUBQUERY_IN_SELECT,
          SqlFeature.SUBQUERY_IN_WHERE,
          SqlFeature.SUBQUERY_IN_ON);

  public static QueryFeatureProfile draw(RecordedChoices choices) {
    int percent = choices.percent(50) ? 50 : 15;
    Map<SqlFeature, Integer> emphasis = new EnumMap<>(SqlFeature.class);
    for (SqlFeature feature : SqlFeature.values()) {
      emphasis.put(feature, choices.percent(percent) ? 1 : 0);
    }
    emphasis.put(choices.among(STRUCTURAL), STRONG);
    emphasis.put(choices.among(STRUCTURAL), 2);
    emphasis.put(choices.among(List.of(SqlFeature.values())), STRONG);
    return new QueryFeatureProfile(
        emphasis, choices.between(2, 9), choices.between(2, 6), choices.between(1, 3));
  }
}
