package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The in-memory table of a hash aggregation: the keys and accumulator states of its groups,
 * numbered in the order of their first rows.
 */
final class InMemoryAggregationTable {
  private static final Batch NO_KEYS = Batch.of(1);

  private final int[] keys;
  private final GroupByKeyTable table;
  private final AggregateAccumulatorSet accumulators;

  InMemoryAggregationTable(Aggregate aggregate, List<Column> columns) {
    keys = ColumnPositions.positions(aggregate.keys(), columns);
    table = new GroupByKeyTable(aggregate);
    accumulators = new AggregateAccumulatorSet(aggregate, columns);
  }

  /** Makes the only group of an aggregate without keys, which has a result even without rows. */
  void openOnlyGroup() {
    if (size() == 0) {
      groupsOf(NO_KEYS);
    }
  }

  void add(Batch batch) {
    if (keys.length == 0) {
      openOnlyGroup();
      accumulators.grow(1);
      accumulators.addRuns(batch, new int[] {0, batch.rows()}, 1);
    } else {
      accumulators.add(batch, groupsOf(batch.project(keys)));
    }
  }

  /**
   * Merges a batch of spilled groups, whose columns are {@link #keys} followed by {@link #states}.
   */
  void merge(Batch batch) {
    int[] groups = groupsOf(batch.project(IntStream.range(0, keys.length).toArray()));
    accumulators.merge(
        batch.project(IntStream.range(keys.length, batch.width()).toArray()), groups);
  }

  int size() {
    return table.size();
  }

  /** Where a batch of groups that starts at {@code from} ends. */
  int endOfBatch(int from) {
    return Math.min(from + table.keysPerBatch(accumulators.widestResults()), size());
  }

  Batch keys(int from, int to) {
    return table.keys(from, to, VectorArena.HEAP);
  }

  /** See {@link GroupKeyScales#widenedBytes}. */
  long widenedKeyBytes() {
    return table.widenedBytes();
  }

  Batch states(int from, int to) {
    return accumulators.states(from, to);
  }

  Batch results(int from, int to, VectorArena arena) {
    return table.keys(from, to, arena).beside(accumulators.results(from, to, arena));
  }

  /** About how much memory the groups will take with this many more rows. */
  long bytesWith(int rows) {
    return table.bytesWith(rows) + accumulators.bytesFor(size() + rows);
  }

  /** Removes every group, but keeps the arrays for reuse. */
  void clear() {
    accumulators.reset(size());
    table.clear();
  }

  AggregateAccumulatorSet accumulators() {
    return accumulators;
  }

  /** Each row's group, which is opened if it is new. */
  int[] groupsOf(Batch keyValues) {
    int[] groups = table.insert(keyValues);
    accumulators.grow(table.size());
    return groups;
  }
}
