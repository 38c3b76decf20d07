package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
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
 * <p>The hash table returns groups in the order of their first rows, so all segments that end
 * within one batch can share the table and still come out in order. Only the segment that is still
 * open can outgrow memory, and it is alone in the table when it spills.
 */
final class PartlySortedAggregateOperator extends SingleInputOperator {
  /**
   * The segment's number replaces the presorted keys in the hash table, because it is small and its
   * range is the same in every batch. The open segment is number 0. The negative id cannot clash
   * with a column of the plan.
   */
  private static final Column SEGMENT = new Column(-1, "segment", DataType.BIGINT);

  private final List<Column> columns;
  private final int[] output;
  private final KeyChangeDetector segments;
  private final SpillingHashAggregation aggregation;
  private boolean ended;

  /**
   * Input that waits until the table has been drained: complete segments, and the start of the next
   * open one.
   */
  private @Nullable Batch whole;

  private @Nullable Batch tail;

  // The table keeps no vector of numbers, so their arrays can serve every batch.
  private long[] numbers = new long[0];
  private long[] zeros = new long[0];

  PartlySortedAggregateOperator(TaskContext context, StreamAggregate plan, BatchOperator input) {
    super(AggregateAccumulatorSet.bounded(plan.aggregate(), new CoalesceBatchesOperator(input)));
    Aggregate aggregate = plan.aggregate();
    List<Column> dependent =
        Stream.concat(aggregate.dependent().stream(), plan.segment().stream()).distinct().toList();
    columns = plan.columns(List.of(input.columns()));
    output = IntStream.rangeClosed(1, columns.size()).toArray();
    segments = new KeyChangeDetector(input.positionsOf(plan.segment()));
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
  public @Nullable Batch next() {
    while (true) {
      Batch results = aggregation.next();
      if (results != null || ended) {
        return results == null ? null : results.project(output);
      }
      if (whole == null) {
        readToEndOfSegment();
      }
      if (whole != null && !aggregation.hasSpilled()) {
        aggregation.addInOrder(whole);
        whole = null;
      }
    }
  }

  private void readToEndOfSegment() {
    if (tail != null) {
      addToOpen(tail);
    }
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      boolean[] changes = segments.changes(batch);
      int last = changes.length - 1;
      while (last >= 0 && !changes[last]) {
        last--;
      }
      if (last >= 0) {
        cut(batch, changes, last);
        return;
      }
      addToOpen(batch);
    }
    ended = true;
  }

  /**
   * Splits a batch into complete segments and the start of a new one. The end of the open segment
   * goes with the complete ones, unless it has spilled and must be drained alone.
   */
  private void cut(Batch batch, boolean[] changes, int last) {
    int first = 0;
    while (aggregation.hasSpilled() && !changes[first]) {
      first++;
    }
    if (first > 0) {
      addToOpen(batch.slice(0, first));
    }
    whole = first < last ? numbered(changes).beside(batch).slice(first, last) : null;
    tail = batch.slice(last, batch.rows());
  }

  private void addToOpen(Batch batch) {
    zeros = zeros.length < batch.rows() ? new long[batch.rows()] : zeros;
    aggregation.add(
        Batch.of(batch.rows(), new LongVector(zeros, null, batch.rows())).beside(batch));
  }

  private Batch numbered(boolean[] changes) {
    numbers = numbers.length < changes.length ? new long[changes.length] : numbers;
    long segment = 0;
    for (int row = 0; row < changes.length; row++) {
      segment += changes[row] ? 1 : 0;
      numbers[row] = segment;
    }
    return Batch.of(changes.length, new LongVector(numbers, null, changes.length));
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(aggregation, input));
  }
}
