package io.stowage.execution.aggregate;

import io.stowage.columns.compare.KeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Coalesce;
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
  private final int[] segment;
  private final Aggregation aggregation;
  private @Nullable Batch previousKeys;

  /** What waits for the table to be drained: whole segments, and then the start of an open one. */
  private @Nullable Batch whole;

  private @Nullable Batch tail;

  SegmentAggregate(TaskContext context, StreamAggregate plan, Operator input) {
    super(new Coalesce(input));
    columns = plan.columns(List.of(input.columns()));
    segment = input.positionsOf(plan.segment());
    aggregation = new Aggregation(context, plan.aggregate(), input.columns());
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    Batch results = aggregation.next();
    if (results != null) {
      return results;
    }
    if (whole == null) {
      readToEndOfSegment();
    }
    if (whole != null && !aggregation.hasSpilled()) {
      aggregation.addInOrder(whole);
      whole = null;
    }
    return aggregation.next();
  }

  private void readToEndOfSegment() {
    if (tail != null) {
      aggregation.add(tail);
      tail = null;
    }
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      Batch keys = batch.project(segment);
      int[] starts = new int[batch.rows()];
      int count = KeyRuns.starts(keys, starts);
      int first = previousKeys == null || KeyRuns.continues(previousKeys, keys) ? 1 : 0;
      previousKeys = keys;
      if (first == count) {
        aggregation.add(batch);
        continue;
      }
      if (starts[first] > 0) {
        aggregation.add(batch.slice(0, starts[first]));
      }
      whole = first < count - 1 ? batch.slice(starts[first], starts[count - 1]) : null;
      tail = batch.slice(starts[count - 1], batch.rows());
      return;
    }
  }

  @Override
  public void close() {
    Resource.closeAll(List.of(aggregation, input));
  }
}
