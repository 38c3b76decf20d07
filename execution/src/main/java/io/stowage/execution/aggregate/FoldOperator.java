package io.stowage.execution.aggregate;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.CodeFrame;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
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
 * while, and the pause doubles each time. A busy key of sorted input may come at any time, so each
 * batch is sampled during a pause, and is folded if the sample has repeats.
 */
public final class FoldOperator extends SingleInputOperator {
  private static final int ROWS_BEFORE_CHECK = 1 << 15;

  /** A few busy keys are what multiplies in a join, so one of more rows keeps the table in use. */
  private static final int LARGEST_HARMLESS_GROUP = 8;

  private static final int SAMPLED_ROWS = 128;
  private static final int FEWEST_SAMPLED_REPEATS = 3;

  private static final double MOST_GROUPS_PER_ROW = 0.9;
  private static final int FIRST_PAUSE = 8 * ROWS_BEFORE_CHECK;
  private static final int LONGEST_PAUSE = 64 * ROWS_BEFORE_CHECK;
  private static final int LARGEST_TABLE_BYTES = 32 << 20;

  private final Fold plan;
  private final boolean keepsOrder;

  private final int[] keys;
  private final InMemoryAggregationTable groups;
  private final MemoryReservation memory;

  /** Where the input's columns are in a batch of the table's results. */
  private final int[] positions;

  private final int countPosition;
  private Optional<BucketCursor> buckets = Optional.empty();
  private VectorArena arena = VectorArena.HEAP;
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
    this.keys = input.positionsOf(plan.keys());
    this.groups = new InMemoryAggregationTable(aggregate, input.columns());
    this.positions = ColumnPositions.positions(input.columns(), aggregate.columns(List.of()));
    this.countPosition = plan.keys().size() + calls.size() - 1;
    this.memory = context.reserve();
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
    input.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    arena.recycle();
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
      if (rowsToPass > 0 && !hasBusyKey(first)) {
        rowsToPass -= first.rows();
        return first;
      }
      fill(first);
    }
    int from = returned;
    returned = groups.endOfBatch(from);
    Batch results = groups.results(from, returned, arena);
    return plan.repeats().isPresent() ? counted(results) : results.project(positions);
  }

  /** Where equal keys come close together, a table that fits the cache finds nearly all. */
  private void fill(Batch first) {

    long bucket = buckets.orElse(BucketCursor.SINGLE).bucket();
    long rows = 0;
    for (Batch batch = first; batch != null; batch = input.next()) {
      groups.add(batch);
      boolean checks = rows < ROWS_BEFORE_CHECK && rows + batch.rows() >= ROWS_BEFORE_CHECK;
      rows += batch.rows();
      long bytes = groups.bytesWith(Batch.TARGET_ROWS);
      if (bytes > LARGEST_TABLE_BYTES || !memory.tryResize(bytes)) {
        return;
      }
      if (checks && rowsToPass <= 0 && buckets.isEmpty() && isHopeless(rows)) {
        rowsToPass = pause;
        pause = Math.min(2 * pause, LONGEST_PAUSE);
        return;
      }
      if ((rowsToPass > 0 && !hasBusyKey(batch))
          || (groups.size() >= ROWS_BEFORE_CHECK
              && (keepsOrder || buckets.orElse(BucketCursor.SINGLE).bucket() != bucket))) {
        return;
      }
    }
  }

  private boolean hasBusyKey(Batch batch) {
    int count = Math.min(SAMPLED_ROWS, batch.rows());
    int[] sample = new int[count];
    Arrays.setAll(sample, i -> i * batch.rows() / count);
    long[] hashes = RowHashes.of(batch.project(keys).select(sample, count));
    Arrays.sort(hashes);
    int repeats = 0;
    for (int i = 1; i < count; i++) {
      repeats += hashes[i] == hashes[i - 1] ? 1 : 0;
    }
    return repeats >= FEWEST_SAMPLED_REPEATS;
  }

  /** A group of sorted input is complete, whereas another may go on to grow. */
  private boolean isHopeless(long rows) {
    boolean repeatsSmallGroups = keepsOrder && plan.repeats().isPresent();
    if (!repeatsSmallGroups && groups.size() <= MOST_GROUPS_PER_ROW * rows) {
      return false;
    }
    Batch states = groups.states(0, groups.size());
    long[] counts = ((LongVector) states.column(states.width() - 1)).values();
    long inLargeGroups =
        Arrays.stream(counts, 0, groups.size())
            .filter(count -> count > LARGEST_HARMLESS_GROUP)
            .sum();
    return inLargeGroups <= (keepsOrder ? (1 - MOST_GROUPS_PER_ROW) * rows : 0);
  }

  /** A group of too few rows to pay for a count is returned as so many rows. */
  private Batch counted(Batch results) {
    int count = results.rows();
    long[] repeats = repeatsOf(results);
    int size = 0;
    int large = 0;
    for (int group = 0; group < count; group++) {
      boolean isSmall = repeats[group] < Fold.FEWEST_REPEATS;
      size += isSmall ? 1 + (int) repeats[group] : 1;
      large += isSmall ? 0 : 1;
    }
    Batch rows =
        results
            .project(IntStream.range(0, keys.length).toArray())
            .beside(
                Batch.of(
                    count,
                    large == 0 ? Vector.allNull(DataType.BIGINT, count) : ofLarge(repeats, count)));
    if (size == count) {
      return rows.project(positions);
    }
    int[] sources = arena.ints(size);
    for (int group = 0, row = 0; group < count; group++) {
      int copies = repeats[group] < Fold.FEWEST_REPEATS ? 1 + (int) repeats[group] : 1;
      for (int end = row + copies; row < end; row++) {
        sources[row] = group;
      }
    }
    return rows.select(sources, size).project(positions);
  }

  /** The rows of each group beyond its first, with those that earlier folds have counted. */
  private long[] repeatsOf(Batch results) {
    LongVector earlier = (LongVector) results.column(countPosition - 1);
    LongVector counts = (LongVector) results.column(countPosition);
    long[] repeats = arena.longs(results.rows());
    for (int group = 0; group < results.rows(); group++) {
      repeats[group] = counts.get(group) - 1 + (earlier.isNull(group) ? 0 : earlier.get(group));
      if (repeats[group] < 0) {
        throw new StowageException(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a join has more rows than a BIGINT can count");
      }
    }
    return repeats;
  }

  private LongVector ofLarge(long[] repeats, int count) {
    boolean[] small = arena.flags(count);
    for (int group = 0; group < count; group++) {
      small[group] = repeats[group] < Fold.FEWEST_REPEATS;
    }
    return CodeFrame.narrow(new LongVector(repeats, small, count, arena));
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }
}
