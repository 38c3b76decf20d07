package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.KeyChanges;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.Resource;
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
 * Aggregates input that is grouped by some of the keys. Groups leave a table in the order of their
 * first rows, so all segments that end within a batch can share one and still keep their order.
 * Only the open segment can outgrow memory, and it is alone in the table when it spills.
 */
final class SegmentAggregate extends Pipe {
  /**
   * Stands in the table for the keys that segments differ in, since it is small and its range stays
   * put. The open segment is number 0. No column of a plan has a negative id.
   */
  private static final Column SEGMENT = new Column(-1, "segment", DataType.BIGINT);

  private final List<Column> columns;
  private final int[] output;
  private final KeyChanges segments;
  private final Aggregation aggregation;
  private boolean ended;

  /** What waits for the table to be drained: whole segments, and then the start of an open one. */
  private @Nullable Batch whole;

  private @Nullable Batch tail;

  // The table keeps no vector of numbers, so their arrays can serve every batch.
  private long[] numbers = new long[0];
  private long[] zeros = new long[0];

  SegmentAggregate(TaskContext context, StreamAggregate plan, Operator input) {
    super(Accumulators.bounded(plan.aggregate(), new Coalesce(input)));
    Aggregate aggregate = plan.aggregate();
    List<Column> dependent =
        Stream.concat(aggregate.dependent().stream(), plan.segment().stream()).distinct().toList();
    columns = plan.columns(List.of(input.columns()));
    output = IntStream.rangeClosed(1, columns.size()).toArray();
    segments = new KeyChanges(input.positionsOf(plan.segment()));
    aggregation =
        new Aggregation(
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

  /** The end of the open segment goes with the whole ones, unless it is to be drained alone. */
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
    Resource.closeAll(List.of(aggregation, input));
  }
}
