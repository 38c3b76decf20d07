package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.Choices;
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
public record Profile(
    Map<Feature, Integer> emphasis, int mostQueries, int deepestQuery, int deepestOperator) {
  private static final int STRONG = 4;

  /** The features that decide the shape of the plan, rather than add one operator to it. */
  private static final List<Feature> STRUCTURAL =
      List.of(
          Feature.OUTER_JOIN,
          Feature.DERIVED_TABLE,
          Feature.LATERAL,
          Feature.SUBQUERY_IN_SELECT,
          Feature.SUBQUERY_IN_WHERE,
          Feature.SUBQUERY_IN_ON);

  public static Profile draw(Choices choices) {
    int percent = choices.percent(50) ? 50 : 15;
    Map<Feature, Integer> emphasis = new EnumMap<>(Feature.class);
    for (Feature feature : Feature.values()) {
      emphasis.put(feature, choices.percent(percent) ? 1 : 0);
    }
    emphasis.put(choices.among(STRUCTURAL), STRONG);
    emphasis.put(choices.among(STRUCTURAL), 2);
    emphasis.put(choices.among(List.of(Feature.values())), STRONG);
    return new Profile(
        emphasis, choices.between(2, 9), choices.between(2, 6), choices.between(1, 3));
  }
}
