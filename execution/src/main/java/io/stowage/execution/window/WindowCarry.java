package io.stowage.execution.window;

import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import java.util.Map;

/**
 * What other tasks have of the first and the last partition of this task's rows.
 *
 * @param rows how many rows this task has
 */
record WindowCarry(long rows, Share before, Share after) {
  static final WindowCarry NONE = new WindowCarry(Long.MAX_VALUE, Share.NONE, Share.NONE);

  /**
   * The part of one partition that some other tasks have.
   *
   * @param states for each aggregate, by its output, the states of those tasks
   */
  record Share(long rows, long peerGroups, Map<Column, Vector> states) {
    static final Share NONE = new Share(0, 0, Map.of());
  }

  /** The first row of the partition of a page's row. It is negative if another task has it. */
  long startOf(CurrentWindowPage page, int position) {
    long start = page.partitions().startOf(position);
    return start == 0 ? -before.rows() : start;
  }

  /** The rows of the whole partition of a page's row. */
  long partitionRows(CurrentWindowPage page, int position) {
    long end = page.partitions().endOf(position, WindowGroupBoundaries.ALL_THE_WAY);
    return (end == rows ? end + after.rows() : end) - startOf(page, position);
  }

  /** Whether a page begins with a partition that began in another task. */
  boolean continuesIn(CurrentWindowPage page) {
    return before.rows() > 0 && page.partitions().startOf(0) == 0;
  }

  /** Whether a page has this task's first or last row of a partition that others share. */
  boolean hasEdgeIn(CurrentWindowPage page) {
    return (before.rows() > 0 && page.start() == 0) || (after.rows() > 0 && page.end() == rows);
  }
}
