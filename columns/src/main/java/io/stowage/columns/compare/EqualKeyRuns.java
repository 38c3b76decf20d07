package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.ValueChangeMarker;
import io.stowage.columns.vector.Vector;

/** Finds the runs of consecutive rows that have equal keys. NULL equals NULL. */
public final class EqualKeyRuns {
  private EqualKeyRuns() {}

  /**
   * Writes the first row of each run, in order and starting with row 0.
   *
   * @param starts must have room for every row
   * @return the number of runs
   */
  public static int starts(Batch keys, int[] starts) {
    boolean[] changes = changes(keys);
    int count = 0;
    for (int i = 0; i < changes.length; i++) {
      starts[count] = i;
      count += changes[i] ? 1 : 0;
    }
    return count;
  }

  /** True at row 0, and at each row whose keys differ from those of the row before. */
  public static boolean[] changes(Batch keys) {
    boolean[] changes = new boolean[keys.rows()];
    if (changes.length > 0) {
      changes[0] = true;
      keys.columns().forEach(key -> markChanges(NumericOrder.withoutCommonScale(key), changes));
    }
    return changes;
  }

  /** Writes the first row of each run, and the run of each row. Returns the number of runs. */
  public static int number(boolean[] changes, int[] starts, int[] stretchOfRow) {
    int count = 0;
    for (int row = 0; row < changes.length; row++) {
      starts[count] = row;
      count += changes[row] ? 1 : 0;
      stretchOfRow[row] = count - 1;
    }
    return count;
  }

  /** Whether the second batch starts with the keys that the first ends with. Neither is empty. */
  public static boolean continues(Batch earlier, Batch later) {
    return KeyEquality.equal(earlier, earlier.rows() - 1, later, 0);
  }

  private static void markChanges(Vector key, boolean[] changes) {
    if (key.nulls() == null && key instanceof LongVector longs) {
      ValueChangeMarker.mark(longs.values(), changes);
    } else if (key.nulls() == null && key instanceof TextVector text) {
      for (int i = 1; i < changes.length; i++) {
        if (!changes[i] && text.entry(i) != text.entry(i - 1)) {
          changes[i] = !KeyEquality.equalText(text, i, text, i - 1);
        }
      }
    } else {
      for (int i = 1; i < changes.length; i++) {
        changes[i] = changes[i] || !KeyEquality.equal(key, i, key, i - 1);
      }
    }
  }
}
