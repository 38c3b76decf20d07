package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.KeyChanges;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.StreamAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates input that is grouped by some of the keys. Groups leave a table in the order of their
 * first rows, so all segments that end within a batch can share one and still keep their order.
 * Only the open segment can outgrow memory, and it is alone in the table when it spills.
 */
final class SegmentAggregate extends Pipe {
  private final List<Column> columns;
  private final KeyChanges segments;
  private final Aggregation aggregation;
  private boolean ended;

  /** What waits for the table to be drained: whole segments, and then the start of an open one. */
  private @Nullable Batch whole;

  private @Nullable Batch tail;

  SegmentAggregate(TaskContext context, StreamAggregate plan, Operator input) {
    super(new Coalesce(input));
    columns = plan.columns(List.of(input.columns()));
    segments = new KeyChanges(input.positionsOf(plan.segment()));
    aggregation = new Aggregation(context, plan.aggregate(), input.columns());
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
        return results;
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
      aggregation.add(tail);
    }
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      int[] starts = segments.starts(batch);
      int continued = starts.length == 0 ? batch.rows() : starts[0];
      if (continued > 0) {
        aggregation.add(batch.slice(0, continued));
      }
      if (starts.length > 0) {
        int last = starts[starts.length - 1];
        whole = continued < last ? batch.slice(continued, last) : null;
        tail = batch.slice(last, batch.rows());
        return;
      }
    }
    ended = true;
  }

  @Override
  public void close() {
    Resource.closeAll(List.of(aggregation, input));
  }
}
