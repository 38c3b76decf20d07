package io.stowage.optimizer.cost;

import io.stowage.optimizer.estimate.OutputEstimate;

/**
 * Cost formulas for each algorithm: its time summed over all tasks, in nanoseconds of one core. A
 * byte on the network costs as much as its time on a gigabit link, which makes exchanges the most
 * expensive operators.
 */
public final class OperatorCosts {
  private static final double NETWORK_BYTE = 8;
  private static final double STAGE = 2e6;

  /**
   * A task takes about 2 ms, and one worker's call to another 0.5 ms. They are charged less, since
   * a small job gathers on few workers, and since the full price buys only plans that move more
   * bytes.
   */
  private static final double TASK = 0.5e6;

  private static final double CALL = 0.1e6;

  private static final double COPIED_BYTE = 0.25;
  private static final double SPILLED_BYTE = 4;
  private static final double COMPARISON = 5;

  /** The cache size that one core can expect, and the cost of one access that misses it. */
  private static final double CACHE_BYTES = 4e6;

  private static final double CACHE_MISS = 20;

  private OperatorCosts() {}

  public static double scan(OutputEstimate read) {
    return read.bytes() * 0.5;
  }

  public static double compute(OutputEstimate input) {
    return input.rows() * 2;
  }

  public static double copy(OutputEstimate rows) {
    return rows.rows() + rows.bytes() * COPIED_BYTE;
  }

  public static double network(double bytes) {
    return bytes * NETWORK_BYTE;
  }

  /**
   * What an exchange between so many tasks costs before it has moved a byte. A small one is
   * gathered on few workers or goes through relays, so each worker makes or answers about one call.
   * The further calls of a large one cost less than its bytes.
   */
  public static double stage(int senders, int receivers) {
    return STAGE + TASK * senders + CALL * (senders + receivers);
  }

  public static double route(OutputEstimate rows) {
    return rows.rows() * 10 + network(rows.bytes());
  }

  /**
   * Sorting rows in segments of the given length. Gathering the rows of a long segment causes cache
   * misses.
   */
  public static double sort(OutputEstimate rows, double segmentRows) {
    return rows.rows() * COMPARISON * log2(1 + segmentRows)
        + 4 * copy(rows)
        + cacheMisses(2 * rows.rows(), rows.bytes() * segmentRows / rows.rows());
  }

  public static double merge(OutputEstimate rows, double runs) {
    return runs <= 1 ? 0 : rows.rows() * COMPARISON * log2(runs) + copy(rows);
  }

  public static double topN(OutputEstimate input, OutputEstimate kept) {
    return input.rows() * COMPARISON + sort(kept, kept.rows());
  }

  public static double topNPerGroup(OutputEstimate input, OutputEstimate kept) {
    return probeTable(input) + input.rows() * COMPARISON + buildTable(kept);
  }

  public static double firstOfGroups(OutputEstimate input, OutputEstimate kept) {
    return stream(input) + input.rows() * COMPARISON + copy(kept);
  }

  public static double write(OutputEstimate rows) {
    return rows.bytes() * 2;
  }

  public static double buildTable(OutputEstimate rows) {
    return rows.rows() * 30 + 2 * copy(rows);
  }

  public static double probeTable(OutputEstimate rows) {
    return rows.rows() * 12;
  }

  /**
   * The cache misses of this many lookups in a hash table that is larger than the cache: one for
   * the index and one for the row.
   */
  public static double cacheMisses(double lookups, double tableBytes) {
    return lookups * 2 * CACHE_MISS * Math.max(0, 1 - CACHE_BYTES / tableBytes);
  }

  public static double stream(OutputEstimate rows) {
    return rows.rows() * 4;
  }

  /**
   * What an aggregate's keys beyond the first add, whether it streams or hashes. They are compared,
   * or at least weighed and followed through each batch. See journal/group-joins.md.
   */
  public static double furtherKeys(OutputEstimate input, int keys) {
    return input.rows() * 3 * Math.max(0, keys - 1);
  }

  /** Testing pairs of rows one by one. */
  public static double comparePairs(double pairs) {
    return pairs * 3;
  }

  /** Finding the place of each of these rows among so many sorted ones. */
  public static double search(double rows, double among) {
    return rows * 2 * COMPARISON * log2(2 + among);
  }

  public static double spill(double bytes) {
    return bytes * SPILLED_BYTE;
  }

  private static double log2(double x) {
    return Math.log(x) / Math.log(2);
  }
}
