package io.stowage.execution.join;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The build rows of a join, arranged to find those that meet the bounds of one branch. It is
 * read-only, so any number of threads may search it.
 *
 * <p>Each run of equal keys is sorted by its first bound, and read as a balanced tree whose root is
 * the middle position. A node holds, for each bound, the least {@linkplain JoinBoundCodes code} in
 * its subtree, and a search skips the subtree if that is above the limit. So finding k of n
 * intervals takes about (k + 1) log n steps, even if one interval covers all the others.
 */
final class JoinIntervalTree {
  private final long[][] codes;
  private final int[] rows;

  /**
   * For each position and bound, the least code below it and then its own, so that a step reads one
   * cache line.
   */
  private final long[] nodes;

  final List<JoinBoundCodes> bounds;

  /** {@code runStarts} ends with the number of rows. */
  JoinIntervalTree(List<JoinBoundCodes> bounds, int[] runStarts) {
    this.bounds = bounds;
    codes = bounds.stream().map(bound -> bound.codes).toArray(long[][]::new);
    long[] first = codes[0];
    rows = IntStream.range(0, first.length).toArray();
    nodes = new long[Math.multiplyExact(rows.length, 2 * codes.length)];
    for (int run = 1; run < runStarts.length; run++) {
      RowNumberSort.sort(
          rows, runStarts[run - 1], runStarts[run], (a, b) -> Long.compare(first[a], first[b]));
      for (int bound = 0; bound < codes.length; bound++) {
        fillLeast(bound, runStarts[run - 1], runStarts[run]);
      }
    }
  }

  private long fillLeast(int bound, int from, int to) {
    if (from == to) {
      return Long.MAX_VALUE;
    }
    int root = (from + to) >>> 1;
    long below = Math.min(fillLeast(bound, from, root), fillLeast(bound, root + 1, to));
    int at = 2 * (root * codes.length + bound);
    nodes[at + 1] = codes[bound][rows[root]];
    nodes[at] = Math.min(below, nodes[at + 1]);
    return nodes[at];
  }

  int rowAt(int position) {
    return rows[position];
  }

  boolean subtreeMayMeet(int root, long[] limits) {
    return areWithin(2 * root * codes.length, limits);
  }

  boolean rootMeets(int root, long[] limits) {
    return areWithin(2 * root * codes.length + 1, limits);
  }

  /** Whether a row after this position can meet the bound by which the rows are sorted. */
  boolean laterMayMeet(int root, long[] limits) {
    return nodes[2 * root * codes.length + 1] <= limits[0];
  }

  private boolean areWithin(int first, long[] limits) {
    boolean within = true;
    for (int bound = 0; bound < limits.length; bound++) {
      within &= nodes[first + 2 * bound] <= limits[bound];
    }
    return within;
  }

  boolean meets(int row, long[] limits) {
    boolean meets = true;
    for (int bound = 0; bound < codes.length; bound++) {
      meets &= codes[bound][row] <= limits[bound];
    }
    return meets;
  }
}
