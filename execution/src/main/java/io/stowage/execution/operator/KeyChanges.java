package io.stowage.execution.operator;

import io.stowage.columns.compare.KeyRuns;
import io.stowage.columns.vector.Batch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Follows a stream of batches, and finds the rows whose keys differ from the row's before. */
public final class KeyChanges {
  private final int[] positions;
  private @Nullable Batch previous;
  private int[] found = new int[0];

  public KeyChanges(int[] positions) {
    this.positions = positions;
  }

  /** Such rows of the stream's next batch, ascending. The very first row is one. */
  public int[] starts(Batch batch) {
    Batch keys = batch.project(positions);
    if (found.length < keys.rows()) {
      found = new int[keys.rows()];
    }
    int count = KeyRuns.starts(keys, found);
    boolean continues = previous != null && KeyRuns.continues(previous, keys);
    previous = keys;
    return Arrays.copyOfRange(found, continues ? 1 : 0, count);
  }
}
