package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.model.type.DataType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Buffers unsorted rows in memory, and tracks how much memory sorting them will need. */
final class SortBuffer {
  /** Copying a wider row costs more than the cache miss that it would save. */
  private static final int WIDEST_PACKED_ROW = 512;

  /** Without idle cores, less is sorted faster where it is. */
  private static final int FEWEST_BYTES_FOR_RANGES = 16 << 20;

  private final List<DataType> types;
  private final List<List<Vector>> columns = new ArrayList<>();
  private final long[] columnBytes;
  private final BatchSortOrder ordering;
  private int rows;

  SortBuffer(List<DataType> types, BatchSortOrder ordering) {
    this.ordering = ordering;
    this.types = types;
    this.columnBytes = new long[types.size()];
    types.forEach(_ -> columns.add(new ArrayList<>()));
  }

  void add(Batch batch) {
    for (int c = 0; c < columnBytes.length; c++) {
      Vector vector = batch.column(c).compact();
      columns.get(c).add(vector);
      // Text that shares a dictionary is small now, but not once it has been put together.
      columnBytes[c] += Math.max(vector.retainedBytes(), vector.weight(types.get(c)));
    }
    rows += batch.rows();
  }

  int rows() {
    return rows;
  }

  long rowBytes() {
    return Arrays.stream(columnBytes).sum();
  }

  /**
   * The peak memory of a sort: the rows, a second copy of their keys or of any column, and the
   * sorter's arrays.
   */
  long peakBytes() {
    long widest = Arrays.stream(columnBytes).max().orElse(0);
    long keys = sortsByRanges() ? ordering.sumOverKeys(columnBytes) : 0;
    return rowBytes() + Math.max(widest, keys + (long) RadixRowSorter.BYTES_PER_ROW * rows);
  }

  /** Sorts the rows, and leaves the buffer empty. The arena may lend the returned batches. */
  SortedRows sort(IdleCoreLender cores, VectorArena arena) {
    if (rows == 0) {
      return SortedRowIterator.NONE;
    }

    SortedRows sorted =
        (sortsByRanges() && (cores.count() > 0 || rowBytes() >= FEWEST_BYTES_FOR_RANGES))
            ? new RangeSortedRows(types, takeBatches(), ordering, cores, arena, 0)
            : ordering.sort(takeWhole(), VectorArena.HEAP);
    Arrays.fill(columnBytes, 0);
    rows = 0;
    return sorted;
  }

  private boolean sortsByRanges() {
    return !types.isEmpty()
        && (rows >= RangeSortedRows.FEWEST_ROWS || rowBytes() >= FEWEST_BYTES_FOR_RANGES)
        && rowBytes() / rows <= WIDEST_PACKED_ROW;
  }

  private Deque<Batch> takeBatches() {
    Deque<Batch> batches = new ArrayDeque<>();
    while (!columns.getFirst().isEmpty()) {
      List<Vector> last = columns.stream().map(List::removeLast).toList();
      batches.addFirst(Batch.of(last.getFirst().size(), last));
    }
    return batches;
  }

  private Batch takeWhole() {
    List<Vector> whole = new ArrayList<>();
    for (List<Vector> parts : columns) {
      whole.add(Vector.concat(parts));
      parts.clear();
    }
    return Batch.of(rows, whole);
  }
}
