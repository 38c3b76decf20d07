package io.stowage.execution.aggregate;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.type.NumericType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates input in which the rows of each group are adjacent, without a hash table. A row's
 * group number is the number of key changes before it in its batch. A group that continues into the
 * next batch becomes group 0 there.
 */
final class SortedInputAggregateOperator extends SingleInputOperator {
  /**
   * If runs of equal keys are this long on average, one loop per run is faster than one loop over
   * all rows.
   */
  private static final int LONG_RUN = 32;

  private final List<Column> columns;
  private final int[] keys;
  private final int[] determinant;

  /** The positions among the keys of those whose equal values may differ in scale. */
  private final int[] plainKeys;

  /** For each of those, what its groups show: the greatest value, which has the most places. */
  private final List<AggregateAccumulator> shownKeys;

  private final AggregateAccumulatorSet accumulators;
  private final MemoryReservation memory;
  private @Nullable Batch ahead;
  private int[] starts = new int[0];
  private int[] groups = new int[0];

  SortedInputAggregateOperator(TaskContext context, Aggregate aggregate, BatchOperator input) {
    super(AggregateAccumulatorSet.bounded(aggregate, input));
    columns = aggregate.columns(List.of(input.columns()));
    keys = input.positionsOf(aggregate.keys());
    determinant = input.positionsOf(aggregate.distinguishingKeys());
    accumulators = new AggregateAccumulatorSet(aggregate, input.columns());
    plainKeys =
        IntStream.range(0, keys.length)
            .filter(k -> aggregate.keys().get(k).type().equals(NumericType.PLAIN))
            .toArray();
    shownKeys =
        Stream.<AggregateAccumulator>generate(
                () -> new NumericMinMaxAccumulator(NumericType.PLAIN, true))
            .limit(plainKeys.length)
            .toList();
    memory = context.reserve();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch = ahead != null ? ahead : input.next(); batch != null; batch = ahead) {
      Batch keyValues = batch.project(determinant);
      int runs = add(batch, EqualKeyRuns.changes(keyValues));
      ahead = input.next();
      boolean continues =
          ahead != null && EqualKeyRuns.continues(keyValues, ahead.project(determinant));
      int closed = continues ? runs - 1 : runs;
      if (closed > 0) {
        Batch results = keysOfClosedGroups(batch, closed).beside(accumulators.results(0, closed));
        accumulators.dropFirst(closed);
        return results;
      }
    }
    return null;
  }

  private Batch keysOfClosedGroups(Batch batch, int closed) {
    Batch first = batch.project(keys).select(starts, closed);
    int[] positions = IntStream.range(0, keys.length).toArray();
    for (int p = 0; p < plainKeys.length; p++) {
      positions[plainKeys[p]] = first.width();
      first = first.beside(Batch.of(closed, shownKeys.get(p).results(0, closed)));
      shownKeys.get(p).dropFirst(closed);
    }
    return plainKeys.length == 0 ? first : first.project(positions);
  }

  private int add(Batch batch, boolean[] changes) {
    int rows = batch.rows();
    if (groups.length < rows) {
      groups = new int[rows];
      starts = new int[rows + 1];
    }
    int runs = EqualKeyRuns.number(changes, starts, groups);
    starts[runs] = rows;
    accumulators.grow(runs + 1);
    if (rows >= LONG_RUN * runs) {
      accumulators.addRuns(batch, starts, runs);
    } else {
      accumulators.add(batch, groups);
    }
    for (int p = 0; p < plainKeys.length; p++) {
      shownKeys.get(p).grow(runs + 1);
      shownKeys.get(p).addRows(batch.column(keys[plainKeys[p]]), groups);
    }
    memory.resize(accumulators.bytes());
    return runs;
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }
}
