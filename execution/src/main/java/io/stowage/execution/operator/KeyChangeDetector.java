package io.stowage.execution.operator;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.compare.KeyEquality;
import io.stowage.columns.vector.Batch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a stream of batches whose keys differ from those of the previous row. */
public final class KeyChangeDetector {
  private final int[] positions;
  private final EqualKeyRuns runs = new EqualKeyRuns();
  private @Nullable Batch lastKeys;
  private boolean continues;

  public KeyChangeDetector(int[] positions) {
    this.positions = positions;
  }

  /** Takes the stream's next batch, which may be lent, and returns its runs. */
  public EqualKeyRuns runs(Batch batch) {
    Batch keys = batch.project(positions);
    runs.find(keys);
    continues = lastKeys != null && KeyEquality.equal(lastKeys, 0, keys.slice(0, 1), 0);
    lastKeys = keys.copy(keys.rows() - 1, keys.rows());
    return runs;
  }

  /** Whether the latest batch starts with the keys that the one before ended with. */
  public boolean continues() {
    return continues;
  }

  /** Takes the stream's next batch, and returns the rows that start a new key. */
  public int[] starts(Batch batch) {
    EqualKeyRuns found = runs(batch);
    return Arrays.copyOfRange(found.starts(), continues ? 1 : 0, found.count());
  }
}
