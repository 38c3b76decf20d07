package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import java.util.Arrays;

/** Returns the rows of one large batch in sorted order, as a series of smaller batches. */
final class SortedRowIterator {
  static final SortedRowIterator NONE = new SortedRowIterator(Batch.of(0), new int[0]);

  private final Batch batch;
  private final int[] order;
  private int position;

  SortedRowIterator(Batch batch, int[] order) {
    this.batch = batch;
    this.order = order;
  }

  int size() {
    return order.length;
  }

  boolean hasNext() {
    return position < order.length;
  }

  /** At least one row, and fewer than asked for if they are wide. */
  Batch next(int maxRows) {
    int count = Math.min(maxRows, order.length - position);
    int[] chosen = Arrays.copyOfRange(order, position, position + count);
    Batch rows = BatchSplitter.of(batch.select(chosen, count)).next();
    position += rows.rows();
    return rows;
  }
}
