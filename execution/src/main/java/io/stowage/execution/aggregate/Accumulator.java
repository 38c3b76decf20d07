package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.type.DataType;

/**
 * The states of one aggregate call for groups numbered from 0. Rows that must not count arrive as
 * NULLs: see {@link CallInput}. No result depends on the order of the calls that led to it.
 */
public abstract sealed class Accumulator permits CellAccumulator, TextExtremum, PackedAccumulator {
  public static Accumulator of(AggregateCall call) {
    DataType type = call.output().type();
    return switch (call.function()) {
      case COUNT -> new Count();
      case SUM -> type.equals(DataType.DOUBLE) ? new DoubleSum() : new WholeSum(type);
      case MIN, BOOL_AND -> extremum(type, false);
      case MAX, BOOL_OR -> extremum(type, true);
      case VAR_POP -> new Variance(0);
      case VAR_SAMP -> new Variance(1);
    };
  }

  private static Accumulator extremum(DataType type, boolean greatest) {
    return switch (type.kind()) {
      case TEXT, BYTES -> new TextExtremum(greatest);
      case BOOLEAN, SMALLINT, INTEGER, BIGINT, DATE, TIMESTAMP, DOUBLE, DECIMAL ->
          type.width() > Long.BYTES ? new WideExtremum(greatest) : new Extremum(type, greatest);
    };
  }

  /** Makes room for at least this many groups. New ones have seen no rows. */
  public abstract void grow(int groups);

  /** Adds each row to its group. */
  public final void add(Vector values, int[] groups) {
    prefetch(groups, values.size());
    addRows(values, groups);
  }

  /** Adds the rows from {@code from} up to {@code to} to one group. */
  public abstract void addRange(Vector values, int from, int to, int group);

  /** Adds everything that one group has seen to another. */
  public abstract void combine(int into, int from);

  /** Makes the groups from {@code from} up to {@code to} forget their rows. */
  public abstract void reset(int from, int to);

  public final void reset(int group) {
    reset(group, group + 1);
  }

  /** The results so far of the groups from {@code from} up to {@code to}. */
  public abstract Vector results(int from, int to);

  public abstract long bytes();

  /** No result or state is longer than this, or not by much. */
  int widestResult() {
    return Long.BYTES;
  }

  abstract void addRows(Vector values, int[] groups);

  /** Brings the states of these rows' groups into the cache. */
  void prefetch(int[] groups, int rows) {}

  /** These groups as values of the call's {@link AggregateCall#stateType}. */
  Vector states(int from, int to) {
    return results(from, to);
  }

  /** Adds each state that is not NULL to its group. */
  void merge(Vector states, int[] groups) {
    addRows(states, groups);
  }

  /** What the states of the first groups, which are all that have rows, weigh at most. */
  abstract long weightBound(int groups);

  /** How much adding these rows to existing groups can raise {@link #weightBound}. */
  long growthBound(Vector values) {
    return 0;
  }

  /** The capacity to grow to, in groups. */
  static int grown(int capacity, int groups) {
    return Math.max(groups, capacity + capacity / 2);
  }
}
