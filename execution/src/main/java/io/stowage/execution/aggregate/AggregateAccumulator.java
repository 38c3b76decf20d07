package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;

/**
 * Holds the state of one aggregate call, such as {@code sum(x)}, for each of many groups. Groups
 * are numbered from 0. Rows that the call must ignore arrive as NULLs: see {@link
 * AggregateArgumentReader}. The result never depends on the order in which rows were added or
 * states combined.
 */
public abstract sealed class AggregateAccumulator
    permits FixedWidthAccumulator,
        NumericSumAccumulator,
        NumericMinMaxAccumulator,
        TextMinMaxAccumulator,
        ExactDoubleAccumulator,
        DistinctSketchAccumulator,
        StringAggAccumulator {
  public static AggregateAccumulator of(AggregateCall call) {
    DataType type = call.output().type();
    return switch (call.function()) {
      case COUNT -> new CountAccumulator();
      case SUM ->
          type.equals(DataType.INTERVAL)
              ? new IntervalSumAccumulator()
              : type.equals(DataType.DOUBLE)
                  ? new DoubleSumAccumulator()
                  : type instanceof NumericType numeric
                      ? new NumericSumAccumulator(numeric)
                      : new IntegerSumAccumulator(type);
      case MIN, BOOL_AND -> extremum(type, false);
      case MAX, BOOL_OR -> extremum(type, true);
      case BIT_AND -> BitwiseAccumulator.and(type);
      case BIT_OR -> BitwiseAccumulator.or(type);
      case APPROX_COUNT_DISTINCT -> new DistinctSketchAccumulator();
      case VAR_POP -> new VarianceAccumulator(0);
      case VAR_SAMP -> new VarianceAccumulator(1);

      case COVAR_POP, COVAR_SAMP, CORR -> new CovarianceAccumulator(call.function());
      case STRING_AGG -> new StringAggAccumulator();
    };
  }

  private static AggregateAccumulator extremum(DataType type, boolean greatest) {
    return switch (type.form()) {
      case BYTES -> new TextMinMaxAccumulator(greatest);
      case NUMERIC -> new NumericMinMaxAccumulator((NumericType) type, greatest);
      case LONG, DOUBLE -> new MinMaxAccumulator(type, greatest);
    };
  }

  /** Makes room for at least this many groups. New groups start empty. */
  public abstract void grow(int groups);

  /** Adds each row to its group. */
  public final void add(Vector values, int[] groups) {
    if (!values.isAllNull()) {
      prefetch(groups, values.size());
      addRows(values, groups);
    }
  }

  /** Adds the rows from {@code from} up to {@code to} to one group. */
  public abstract void addRange(Vector values, int from, int to, int group);

  /** Merges the state of the group {@code from} into the group {@code into}. */
  public abstract void combine(int into, int from);

  /** Empties the groups from {@code from} up to {@code to}. */
  public abstract void reset(int from, int to);

  public final void reset(int group) {
    reset(group, group + 1);
  }

  /**
   * Empties the first {@code groups} groups, and moves the state of the next one, which must exist,
   * to group 0.
   */
  final void dropFirst(int groups) {
    reset(0, groups);
    combine(0, groups);
    reset(groups);
  }

  /** The results so far of the groups from {@code from} up to {@code to}. */
  public abstract Vector results(int from, int to);

  /** As {@link #results(int, int)}, with arrays that may come from an arena. */
  Vector results(int from, int to, VectorArena arena) {
    return results(from, to);
  }

  public abstract long bytes();

  /** An approximate upper bound on the bytes of any one result or state. */
  int widestResult() {
    return Long.BYTES;
  }

  abstract void addRows(Vector values, int[] groups);

  /** Brings the states of these rows' groups into the cache. */
  void prefetch(int[] groups, int rows) {}

  /**
   * Returns the intermediate states of these groups, as values of the call's {@link
   * AggregateCall#stateType}.
   */
  public Vector states(int from, int to) {
    return results(from, to);
  }

  /** Adds each state that is not NULL to its group. */
  public void merge(Vector states, int[] groups) {
    addRows(states, groups);
  }

  /**
   * An upper bound on the measured size of all states, given that only the first {@code groups}
   * groups have rows.
   */
  abstract long weightBound(int groups);

  /**
   * An upper bound on how much {@link #weightBound} rises if these rows are added to existing
   * groups.
   */
  long growthBound(Vector values) {
    return 0;
  }

  /** The capacity to grow to, in groups. */
  static int grown(int capacity, int groups) {
    return Math.max(groups, capacity + capacity / 2);
  }
}
