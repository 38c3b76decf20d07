package io.stowage.columns.compare;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.IntArrays;
import java.util.Arrays;

/**
 * The runs of consecutive rows of one batch that have equal keys, where NULL equals NULL. Merge
 * joins, stream aggregates and windows all work on these. Its arrays serve one batch after another.
 *
 * <pre>
 *   keys      7 7 8 9 9 9
 *   marks     1 0 1 1 0 0
 *   starts    0 2 3 6
 *   runOfRow  0 0 1 2 2 2
 * </pre>
 */
public final class EqualKeyRuns {
  private static final int UNKNOWN = -1;

  private final KeyChangeMarker marker = new KeyChangeMarker();
  private int rows;
  private int[] marks = new int[0];
  private int[] starts = new int[0];
  private int[] runOfRow = new int[0];
  private int count = UNKNOWN;
  private boolean numbered;

  /** Finds the runs of another batch, which must have rows. */
  public void find(Batch keys) {
    rows = keys.rows();
    if (marks.length < rows) {
      marks = new int[rows + rows / 4];
    }
    Arrays.fill(marks, 0, rows, 0);
    marks[0] = 1;
    split(keys);
  }

  /** Puts a run of so many rows first, which the one that was first may continue. */
  public void prepend(int added, boolean continued) {
    int[] moved = marks.length < added + rows ? new int[added + rows + rows / 4] : marks;
    System.arraycopy(marks, 0, moved, added, rows);
    marks = moved;
    Arrays.fill(marks, 1, added, 0);
    marks[0] = 1;
    marks[added] = continued ? 0 : 1;
    rows += added;
    count = UNKNOWN;
    numbered = false;
  }

  /** Cuts the runs wherever more keys of the same rows change. */
  public void split(Batch moreKeys) {
    marker.mark(moreKeys, marks);
    count = UNKNOWN;
    numbered = false;
  }

  /** Forgets all but the first rows. */
  public void truncate(int kept) {
    rows = kept;
    count = UNKNOWN;
  }

  public int rows() {
    return rows;
  }

  /** 1 at each run's first row, and otherwise 0. */
  public int[] marks() {
    return marks;
  }

  /** The first row of the last run. */
  public int lastStart() {
    return IntArrays.lastOne(marks, rows);
  }

  public int count() {
    listStarts();
    return count;
  }

  /** Each run's first row, and then the number of rows. */
  public int[] starts() {
    listStarts();
    return starts;
  }

  public int[] runOfRow() {
    if (!numbered) {
      runOfRow = runOfRow.length < rows ? new int[marks.length] : runOfRow;
      IntArrays.runningTotals(-1, marks, rows, runOfRow, 0);
      numbered = true;
    }
    return runOfRow;
  }

  private void listStarts() {
    if (count == UNKNOWN) {
      starts = starts.length < rows + Byte.SIZE ? new int[marks.length + Byte.SIZE] : starts;
      count = IntArrays.positionsOfOnes(marks, rows, starts);
      starts[count] = rows;
    }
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
}
