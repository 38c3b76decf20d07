package io.stowage.acceptance.sqlfuzz.generate;

import io.stowage.acceptance.sqlfuzz.choice.RecordedChoices;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A random DELETE, UPDATE, MERGE or TRUNCATE.
 *
 * @param ambiguity a query for PostgreSQL that has rows if the statement has several right
 *     outcomes, as an UPDATE has whose FROM offers different values for one row
 */
public record RandomRowChange(
    String verb, String sql, Optional<String> ambiguity, Set<SqlFeature> features) {
  public static RandomRowChange draw(
      RecordedChoices choices, TinyRandomTable target, List<TinyRandomTable> tables) {
    return new RowChangeGenerator(
            new SqlGrammarGenerator(choices, QueryFeatureProfile.draw(choices)), target, tables)
        .any();
  }

  /** Whether it may store either of two equal values, such as 1.5 and 1.50. */
  public boolean choosesAmongEquals() {
    return ambiguity.isPresent() || RandomSqlQuery.choosesAmongEquals(sql);
  }
}
