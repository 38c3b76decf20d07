package io.stowage.sql.syntax;

import java.util.List;

/**
 * A GROUP BY clause, with ROLLUP, CUBE and GROUPING SETS multiplied out. A plain one has one set.
 *
 * @param keys the expressions in the order in which they were written, with any repeats
 * @param sets for each grouping set, positions among the keys
 * @param distinct whether sets that repeat are dropped
 */
public record GroupBy(List<Expression> keys, List<List<Integer>> sets, boolean distinct) {}
