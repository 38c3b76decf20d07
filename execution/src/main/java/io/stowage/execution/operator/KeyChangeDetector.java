package io.stowage.execution.operator;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a stream of batches whose keys differ from those of the previous row. */
public final class KeyChangeDetector {
  private final int[] positions;
  private @Nullable Batch previous;

  public KeyChangeDetector(int[] positions) {
    this.positions = positions;
  }

  /**
   * Takes the stream's next batch, and returns true for each row that starts a new key. The first
   * row of the stream always does.
   */
  public boolean[] changes(Batch batch) {
    Batch keys = batch.project(positions);
    boolean[] changes = EqualKeyRuns.changes(keys);
    changes[0] = previous == null || !EqualKeyRuns.continues(previous, keys);
    previous = keys;
    return changes;
  }

  /** As {@link #changes}, as ascending row numbers. */
  public int[] starts(Batch batch) {
    boolean[] changes = changes(batch);
    int[] rows = new int[changes.length];
    int count = 0;
    for (int row = 0; row < changes.length; row++) {
      rows[count] = row;
      count += changes[row] ? 1 : 0;
    }
    return Arrays.copyOf(rows, count);
  }
}
