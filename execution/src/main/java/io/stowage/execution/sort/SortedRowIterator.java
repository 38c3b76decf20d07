package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import java.util.Arrays;

/** Returns the rows of one large batch in sorted order, as a series of smaller batches. */
final class SortedRowIterator implements SortedRows {
  static final SortedRowIterator NONE = new SortedRowIterator(Batch.of(0), new int[0]);

  private final Batch batch;
  private final int[] order;
  private final int size;
  private int position;

  SortedRowIterator(Batch batch, int[] order) {
    this(batch, order, order.length);
  }

  /** The order is the first {@code size} elements. */
  SortedRowIterator(Batch batch, int[] order, int size) {
    this.size = size;
    this.batch = batch;
    this.order = order;
  }

  @Override
  public boolean hasNext() {
    return position < size;
  }

  @Override
  public Batch next(int maxRows) {
    int count = Math.min(maxRows, size - position);
    int[] chosen = position == 0 ? order : Arrays.copyOfRange(order, position, position + count);
    Batch rows = BatchSplitter.of(batch.select(chosen, count)).next();
    position += rows.rows();
    return rows;
  }
}
