package io.stowage.execution.window;

import io.stowage.columns.vector.Batch;

/** The page that is being answered. Its rows have the numbers from {@code start} on. */
record Current(long start, Batch batch, Groups partitions, Groups peers) {
  int rows() {
    return batch.rows();
  }

  long end() {
    return start + batch.rows();
  }
}
