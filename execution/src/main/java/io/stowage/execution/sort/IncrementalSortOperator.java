package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.KeyChangeDetector;
import io.stowage.execution.operator.SingleInputOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Sort;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts input that is sorted by its first keys already, one segment of equal first keys at a time.
 * Segments that lie within a batch are sorted where they are. Only the one that is still open at a
 * batch's end is copied, and it may grow to any size.
 */
final class IncrementalSortOperator extends SingleInputOperator {
  private final TaskContext context;
  private final KeyChangeDetector segments;
  private final BatchSortOrder rest;
  private final ExternalSorter open;

  /** Whether the open segment has ended, and is being returned. */
  private boolean draining;

  /**
   * What follows the open segment: complete segments, already sorted, and the start of the next
   * open one.
   */
  private @Nullable Batch whole;

  private @Nullable Batch tail;

  IncrementalSortOperator(TaskContext context, Sort plan, BatchOperator input) {
    super(input);
    List<SortKey> order = plan.order();
    List<Column> presorted = order.stream().limit(plan.presorted()).map(SortKey::column).toList();
    this.context = context;
    this.segments = new KeyChangeDetector(input.positionsOf(presorted));
    this.rest = new BatchSortOrder(order.subList(plan.presorted(), order.size()), columns());
    this.open = new ExternalSorter(context, columns(), rest);
  }

  @Override
  public void allowReuse() {
    input.allowReuse();
    open.allowReuse();
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      if (!draining) {
        readToEndOfSegment();
      }
      Batch batch = open.next();
      if (batch != null || tail == null) {
        return batch;
      }
      draining = false;
      open.add(tail);
      tail = null;
      if (whole != null) {
        return whole;
      }
    }
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(open, input));
  }

  private void readToEndOfSegment() {
    for (Batch batch = input.next(); batch != null; batch = input.next()) {
      context.countSorted(batch.rows());
      int[] starts = segments.starts(batch);
      if (starts.length == 0) {
        open.add(batch);
        continue;
      }
      if (starts[0] > 0) {
        open.add(batch.slice(0, starts[0]));
      }
      whole = starts.length > 1 ? sortBetween(batch, starts) : null;
      tail = batch.slice(starts[starts.length - 1], batch.rows());
      break;
    }
    open.finish();
    draining = true;
  }

  private Batch sortBetween(Batch batch, int[] starts) {
    RadixRowSorter sorter = rest.sorter(batch);
    for (int s = 1; s < starts.length; s++) {
      sorter.sort(starts[s - 1], starts[s]);
    }
    int[] order = Arrays.copyOfRange(sorter.rows(), starts[0], starts[starts.length - 1]);
    return batch.select(order, order.length);
  }
}
