package io.stowage.execution.task;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.vector.Batch;

/** The sum of the hashes of some rows, which neither their order nor their batching changes. */
final class Fingerprint {
  private long[] hashes = new long[0];
  private long sum;

  void add(Batch batch) {
    if (hashes.length < batch.rows()) {
      hashes = new long[batch.rows()];
    }
    RowHashes.fill(batch, hashes);
    for (int row = 0; row < batch.rows(); row++) {
      sum += hashes[row];
    }
  }

  long value() {
    return sum;
  }
}
