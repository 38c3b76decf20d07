package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.IdleCoreSubtask;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Buffers unsorted rows in memory, and tracks how much memory sorting them will need. */
final class SortBuffer {
  private final List<DataType> types;
  private final List<List<Vector>> columns = new ArrayList<>();
  private final long[] columnBytes;
  private int rows;

  SortBuffer(List<DataType> types) {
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
   * The peak memory of a sort: the rows, plus the larger of one concatenated column and the
   * sorter's arrays.
   */
  long peakBytes() {
    long widest = Arrays.stream(columnBytes).max().orElse(0);
    return rowBytes() + Math.max(widest, (long) RadixRowSorter.BYTES_PER_ROW * rows);
  }

  /** Sorts the rows, and leaves the buffer empty. On several cores it may hold all rows twice. */
  SortedRowIterator sort(BatchSortOrder ordering, IdleCoreLender cores) {
    if (rows == 0) {
      return SortedRowIterator.NONE;
    }
    Vector[] whole = new Vector[columns.size()];
    IdleCoreSubtask.forEachPart(
        cores,
        whole.length,
        c -> {
          whole[c] = Vector.concat(columns.get(c));
          columns.get(c).clear();
        });
    Batch batch = Batch.of(rows, whole);
    Arrays.fill(columnBytes, 0);
    rows = 0;
    return ordering.sort(batch, cores);
  }
}
