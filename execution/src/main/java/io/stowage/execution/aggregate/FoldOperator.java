package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Fold;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link Fold}. It groups a stretch of rows in a hash table, and returns the groups when the
 * table is full, so it never spills. Where hardly any keys repeat it passes rows through for a
 * while, and the pause doubles each time.
 */
public final class FoldOperator extends SingleInputOperator {
  private static final int ROWS_BEFORE_CHECK = 1 << 15;

  /** A few busy keys are what multiplies in a join, so one of more rows keeps the table in use. */
  private static final int LARGEST_HARMLESS_GROUP = 8;

  private static final double MOST_GROUPS_PER_ROW = 0.9;
  private static final int FIRST_PAUSE = 8 * ROWS_BEFORE_CHECK;
  private static final int LONGEST_PAUSE = 64 * ROWS_BEFORE_CHECK;
  private static final int LARGEST_TABLE_BYTES = 32 << 20;

  private final Fold plan;
  private final boolean keepsOrder;
  private final InMemoryAggregationTable groups;
  private final MemoryReservation memory;

  /** Where the input's columns are in a batch of the table's results. */
  private final int[] positions;

  private final int countPosition;
  private Optional<BucketCursor> buckets = Optional.empty();
  private boolean started;
  private int returned;
  private long rowsToPass;
  private int pause = FIRST_PAUSE;

  /** With {@code keepsOrder}, the input is sorted by some of the keys. */
  public FoldOperator(TaskContext context, Fold plan, BatchOperator input, boolean keepsOrder) {
    super(
        AggregateAccumulatorSet.bounded(
            Aggregate.of(plan.keys(), plan.extremes()), new CoalesceBatchesOperator(input)));
    List<AggregateCall> calls = new ArrayList<>(plan.extremes());
    plan.repeats()
        .ifPresent(
            repeats ->
                calls.add(
                    new AggregateCall(
                        repeats, AggregateFunction.SUM, Optional.of(repeats), Optional.empty())));
    calls.add(
        new AggregateCall(
            new Column(-1, "rows", DataType.BIGINT),
            AggregateFunction.COUNT,
            Optional.empty(),
            Optional.empty()));
    Aggregate aggregate = Aggregate.of(plan.keys(), calls);
    this.plan = plan;
    this.keepsOrder = keepsOrder;
    this.groups = new InMemoryAggregationTable(aggregate, input.columns());
    this.positions = ColumnPositions.positions(input.columns(), aggregate.columns(List.of()));
    this.countPosition = plan.keys().size() + calls.size() - 1;
    this.memory = context.reserve();
  }

  @Override
  public @Nullable Batch next() {
    if (!started) {
      started = true;
      buckets = keepsOrder ? Optional.empty() : input.inBuckets(plan.keys());
    }
    if (returned == groups.size()) {
      groups.clear();
      returned = 0;
      Batch first = input.next();
      if (first == null) {
        memory.close();
        return null;
      }
      if (rowsToPass > 0) {
        rowsToPass -= first.rows();
        return first;
      }
      fill(first);
    }
    int from = returned;
    returned = groups.endOfBatch(from);
    Batch results = groups.results(from, returned, VectorArena.HEAP);
    return plan.repeats().isPresent() ? counted(results) : results.project(positions);
  }

  /** Where equal keys come close together, a table that fits the cache finds nearly all. */
  private void fill(Batch first) {
    boolean areKeysClose = keepsOrder || buckets.isPresent();
    long bucket = buckets.orElse(BucketCursor.SINGLE).bucket();
    long rows = 0;
    for (Batch batch = first; batch != null; batch = input.next()) {
      groups.add(batch);
      boolean checks = rows < ROWS_BEFORE_CHECK && rows + batch.rows() >= ROWS_BEFORE_CHECK;
      rows += batch.rows();
      long bytes = groups.bytesWith(Batch.TARGET_ROWS);
      if (bytes > LARGEST_TABLE_BYTES
          || !memory.tryResize(bytes)
          || (groups.size() >= ROWS_BEFORE_CHECK
              && (keepsOrder || buckets.orElse(BucketCursor.SINGLE).bucket() != bucket))) {
        return;
      }
      if (checks && !areKeysClose && isHopeless(rows)) {
        rowsToPass = pause;
        pause = Math.min(2 * pause, LONGEST_PAUSE);
        return;
      }
    }
  }

  private boolean isHopeless(long rows) {
    if (groups.size() <= MOST_GROUPS_PER_ROW * rows) {
      return false;
    }
    Batch states = groups.states(0, groups.size());
    long[] counts = ((LongVector) states.column(states.width() - 1)).values();
    return Arrays.stream(counts, 0, groups.size())
        .allMatch(count -> count <= LARGEST_HARMLESS_GROUP);
  }

  /** A group of too few rows to pay for a count is returned as so many rows. */
  private Batch counted(Batch results) {
    LongVector earlier = (LongVector) results.column(countPosition - 1);
    long[] earlierRepeats = earlier.values();
    long[] counts = ((LongVector) results.column(countPosition)).values();
    long[] repeats = new long[results.rows()];
    int size = 0;
    for (int group = 0; group < repeats.length; group++) {
      repeats[group] = counts[group] - 1 + (earlier.isNull(group) ? 0 : earlierRepeats[group]);
      if (repeats[group] < 0) {
        throw new StowageException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a join has more rows than a BIGINT can count");
      }
      size += repeats[group] < Fold.FEWEST_REPEATS ? 1 + (int) repeats[group] : 1;
    }
    int[] sources = new int[size];
    long[] values = new long[size];
    boolean[] nulls = new boolean[size];
    for (int group = 0, row = 0; group < repeats.length; group++) {
      boolean isSmall = repeats[group] < Fold.FEWEST_REPEATS;
      for (int end = row + (isSmall ? 1 + (int) repeats[group] : 1); row < end; row++) {
        sources[row] = group;
        nulls[row] = isSmall;
        values[row] = isSmall ? 0 : repeats[group];
      }
    }
    Batch keys = results.project(IntStream.range(0, plan.keys().size()).toArray());
    return (size == keys.rows() ? keys : keys.select(sources, size))
        .beside(Batch.of(size, LongVector.of(values).withNulls(nulls)))
        .project(positions);
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }
}
