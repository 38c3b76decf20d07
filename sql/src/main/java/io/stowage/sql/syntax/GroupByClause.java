package io.stowage.sql.syntax;

import java.util.List;
import java.util.Optional;

/**
 * A GROUP BY clause, with ROLLUP, CUBE and GROUPING SETS multiplied out. A plain one has one set.
 *
 * @param keys the expressions in the order in which they were written, with any repeats
 * @param sets for each grouping set, positions among the keys
 * @param distinct whether sets that repeat are dropped
 */
public record GroupByClause(List<Key> keys, List<List<Integer>> sets, boolean distinct) {
  /** A key, and the alias of a select item with the same text, by which a plan can show it. */
  public record Key(ExpressionSyntax value, Optional<String> alias) {}
}
