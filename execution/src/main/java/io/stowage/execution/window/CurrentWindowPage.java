package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;

/**
 * The page of input rows for which window functions are being computed. Its rows are numbered from
 * {@code start}. The arena is for their results.
 */
record CurrentWindowPage(
    long start,
    Batch batch,
    WindowGroupBoundaries partitions,
    WindowGroupBoundaries peers,
    VectorArena arena) {
  int rows() {
    return batch.rows();
  }

  long end() {
    return start + batch.rows();
  }
}
