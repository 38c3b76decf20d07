package io.stowage.execution.aggregate;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.ArrayGathers;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.operator.WholeRunsOperator;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates input that is grouped by some, but not all, of the GROUP BY keys. For {@code GROUP BY
 * a, b} over input sorted by {@code a}, the rows with one value of {@code a} form a segment, and
 * its groups are complete as soon as {@code a} changes.
 *
 * <p>Often the rows of each group are adjacent anyway, as when a join has repeated one row for its
 * matches. So a batch's complete segments are cut into runs of all keys, and if no two runs have
 * the same keys, they are the groups. Otherwise those segments share a hash table, which returns
 * groups in the order of their first rows. Only a segment that spans batches can outgrow memory,
 * and it is alone in the table when it spills.
 */
final class PartlySortedAggregateOperator extends SingleInputOperator {
  /**
   * The segment's number replaces the presorted keys in the hash table, because it is small and its
   * range is the same in every batch. The open segment is number 0. The negative id cannot clash
   * with a column of the plan.
   */
  private static final Column SEGMENT = new Column(-1, "segment", DataType.BIGINT);

  /**
   * After a batch whose groups were not adjacent, at most so many go straight to the hash table.
   */
  private static final int MOST_SKIPPED_TRIALS = 32;

  private final List<Column> columns;
  private final int[] output;
  private final int[] segmentKeys;
  private final int[] otherKeys;
  private final WholeRunsOperator segments;
  private final RunAggregation adjacent;
  private final RepeatedKeyDetector repeats = new RepeatedKeyDetector();
  private final SpillingHashAggregation aggregation;
  private VectorArena arena = VectorArena.HEAP;
  private boolean draining;
  private int failedTrials;
  private int trialsToSkip;

  /**
   * Input that waits until the table has been drained: complete segments, and the start of the next
   * open one.
   */
  private @Nullable Batch whole;

  private @Nullable Batch tail;

  PartlySortedAggregateOperator(
      TaskContext context, StreamAggregate plan, WholeRunsOperator input) {
    super(input);
    Aggregate aggregate = plan.aggregate();
    List<Column> dependent =
        Stream.concat(aggregate.dependent().stream(), plan.segment().stream()).distinct().toList();
    columns = plan.columns(List.of(input.columns()));
    output = IntStream.rangeClosed(1, columns.size()).toArray();
    segments = input;
    segments.allowReuse();
    segmentKeys = input.positionsOf(plan.segment());
    otherKeys =
        input.positionsOf(
            aggregate.keys().stream().filter(key -> !dependent.contains(key)).toList());
    adjacent = new RunAggregation(context, aggregate, input.columns());
    aggregation =
        new SpillingHashAggregation(
            context,
            new Aggregate(
                afterSegment(aggregate.keys()), aggregate.calls(), aggregate.states(), dependent),
            afterSegment(input.columns()));
  }

  private static List<Column> afterSegment(List<Column> columns) {
    return Stream.concat(Stream.of(SEGMENT), columns.stream()).toList();
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public void allowReuse() {
    arena = VectorArena.reusing();
    aggregation.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    arena.recycle();
    Batch results = null;
    while (results == null) {
      if (draining) {
        Batch groups = aggregation.next();
        draining = groups != null;
        results = groups == null ? null : groups.project(output);
      } else if (whole != null) {
        results = aggregateWhole(whole);
        whole = null;
      } else if (tail != null) {
        addToOpen(tail);
        tail = null;
      } else if (!read()) {
        break;
      }
    }
    return results;
  }

  /** Cuts a batch into the rest of the open segment, complete ones, and the start of a new one. */
  private boolean read() {
    Batch batch = segments.next();
    if (batch == null) {
      return false;
    }
    EqualKeyRuns runs = segments.runs();
    int from = segments.startsOpen() ? runs.starts()[1] : 0;
    int to = segments.endsOpen() ? runs.lastStart() : batch.rows();
    if (from > 0) {
      addToOpen(batch.slice(0, from));
    }
    if (from <= to) {
      draining = from > 0;
      whole = from < to ? batch.slice(from, to) : null;
      tail = to < batch.rows() ? batch.slice(to, batch.rows()) : null;
    }
    return true;
  }

  /** Returns the groups of complete segments, or null after adding them to the hash table. */
  private @Nullable Batch aggregateWhole(Batch batch) {
    EqualKeyRuns runs = segments.runs();
    if (runs.rows() != batch.rows()) {
      runs.find(batch.project(segmentKeys));
    }
    if (trialsToSkip > 0) {
      trialsToSkip--;
    } else if (splitsIntoGroups(batch, runs)) {
      failedTrials = 0;
      return adjacent.aggregate(batch, runs, false, false, arena);
    } else {
      trialsToSkip = failedTrials;
      failedTrials = Math.min(2 * failedTrials + 1, MOST_SKIPPED_TRIALS);
      runs.find(batch.project(segmentKeys));
    }
    int[] numbers = runs.runOfRow();
    LongVector segment =
        LongVector.coded(
            numbers, 0, 1, numbers[batch.rows() - 1], null, batch.rows(), batch.arena());
    aggregation.addInOrder(Batch.of(batch.rows(), segment).beside(batch));
    draining = true;
    return null;
  }

  /** Splits the runs of segments by the other keys, and returns whether each is then a group. */
  private boolean splitsIntoGroups(Batch batch, EqualKeyRuns runs) {
    int segmentCount = runs.count();
    if (segmentCount == batch.rows()) {
      return true;
    }
    int[] segmentMarks = batch.arena().copyOf(runs.marks(), 0, batch.rows());
    Batch others = batch.project(otherKeys);
    runs.split(others);
    int count = runs.count();
    return count == segmentCount
        || !repeats.mayRepeat(
            ArrayGathers.gather(segmentMarks, runs.starts(), count, batch.arena()),
            others.select(runs.starts(), count));
  }

  private void addToOpen(Batch batch) {
    aggregation.add(Batch.of(batch.rows(), LongVector.constant(0, batch.rows())).beside(batch));
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(adjacent, aggregation, input));
  }
}
