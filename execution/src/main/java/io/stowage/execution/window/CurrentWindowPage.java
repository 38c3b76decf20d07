package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;

/**
 * The page of input rows for which window functions are being computed. Its rows are numbered from
 * {@code start}.
 */
record CurrentWindowPage(
    long start, Batch batch, WindowGroupBoundaries partitions, WindowGroupBoundaries peers) {
  int rows() {
    return batch.rows();
  }

  long end() {
    return start + batch.rows();
  }
}
