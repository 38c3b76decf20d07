package io.stowage.execution.join;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.vector.Batch;
import io.stowage.model.limit.RowSizeAndCancellationGuard;

/** A merge sort of row numbers. Rows that are in order already cost one comparison each. */
final class RowNumberSort {
  private RowNumberSort() {}

  static void sort(int[] rows, int from, int to, RowComparator order) {
    sort(rows, from, to, order, new int[(to - from) / 2]);
  }

  private static void sort(int[] rows, int from, int to, RowComparator order, int[] scratch) {
    int middle = (from + to) >>> 1;
    if (middle == from) {
      return;
    }
    if (to - from > Batch.TARGET_ROWS) {
      RowSizeAndCancellationGuard.checkCancelled();
    }
    sort(rows, from, middle, order, scratch);
    sort(rows, middle, to, order, scratch);
    if (order.compare(rows[middle - 1], rows[middle]) <= 0) {
      return;
    }
    System.arraycopy(rows, from, scratch, 0, middle - from);
    int left = 0;
    int right = middle;
    for (int next = from; left < middle - from; next++) {
      boolean rightFirst = right < to && order.compare(rows[right], scratch[left]) < 0;
      rows[next] = rightFirst ? rows[right++] : scratch[left++];
    }
  }
}
