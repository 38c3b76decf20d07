package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;

/**
 * The page of input rows for which window functions are being computed. Its rows are numbered from
 * {@code start}. The arena is for their results.
 *
 * @param endsOpen whether its last partition goes on in the next page
 */
record CurrentWindowPage(
    long start,
    Batch batch,
    boolean endsOpen,
    WindowGroupBoundaries partitions,
    WindowGroupBoundaries peers,
    VectorArena arena) {
  int rows() {
    return batch.rows();
  }

  boolean startsOpen() {
    return partitions.marks()[0] == 0;
  }

  long end() {
    return start + batch.rows();
  }
}
