package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.CloseableResource;

/** Rows that are being returned in their order. */
sealed interface SortedRows extends CloseableResource permits SortedRowIterator, RangeSortedRows {
  boolean hasNext();

  /** At least one row, and fewer than asked for if they are wide. */
  Batch next(int maxRows);

  @Override
  default void close() {}
}
