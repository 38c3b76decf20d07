package io.stowage.execution.sort;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of rows: in memory while they fit, and otherwise as runs on disk that are
 * merged. Rows are added, then read in order; after that it starts again, empty.
 */
final class ExternalSorter implements CloseableResource {
  /** Keeps every array well within what Java allows. */
  private static final long MAX_RUN_BYTES = 1 << 30;

  /** Each run is an open file. At this many, the shortest are merged into one. */
  private static final int MAX_RUNS = 64;

  private final TaskContext context;
  private final List<Column> columns;
  private final BatchSortOrder ordering;
  private final MemoryReservation memory;
  private final List<SpillFile> runs = new ArrayList<>();
  private SortBuffer buffer;
  private @Nullable SortedRows sorted;
  private VectorArena arena = VectorArena.HEAP;
  private @Nullable BatchOperator merged;
  private long bytesPerRow = 1;

  ExternalSorter(TaskContext context, List<Column> columns, BatchSortOrder ordering) {
    this.context = context;
    this.columns = columns;
    this.ordering = ordering;
    this.memory = context.reserve();
    this.buffer = new SortBuffer(ColumnPositions.types(columns), ordering);
  }

  /** See {@link BatchOperator#allowReuse}. */
  void allowReuse() {
    arena = VectorArena.reusing();
  }

  /** Adds rows, which may be lent. */
  void add(Batch batch) {
    buffer.add(batch);
    long needed = buffer.peakBytes();
    if (needed > MAX_RUN_BYTES || !memory.tryResize(needed)) {
      memory.resize(needed);
      spill();
    }
  }

  int rowsInMemory() {
    return buffer.rows();
  }

  /** Ends the input, after which the rows can be read. */
  void finish() {
    if (runs.isEmpty()) {
      sorted = sortBuffer(arena);
      return;
    }
    spill();
    while (runs.size() > fanIn()) {
      mergeShortest(Math.min(fanIn(), runs.size() - fanIn() + 1));
    }
    merged = merge(runs, Batch.TARGET_ROWS);
  }

  /** The next rows in order, or null once all have been read. */
  @Nullable Batch next() {
    context.checkCancelled();
    if (sorted != null && sorted.hasNext()) {
      return sorted.next(Batch.TARGET_ROWS);
    }
    Batch batch = merged == null ? null : merged.next();
    if (batch == null) {
      close();
    }
    return batch;
  }

  /** Forgets all rows. */
  @Override
  public void close() {
    if (buffer.rows() > 0) {
      buffer = new SortBuffer(ColumnPositions.types(columns), ordering);
    }
    if (sorted != null) {
      sorted.close();
      sorted = null;
    }
    memory.close();
    if (merged != null) {
      merged.close();
      merged = null;
    }
    CloseableResource.closeAll(runs);
    runs.clear();
  }

  private SortedRows sortBuffer(VectorArena lender) {
    long rowBytes = buffer.rowBytes();
    int rows = buffer.rows();
    bytesPerRow = Math.max(bytesPerRow, rowBytes / Math.max(rows, 1));
    SortedRows sortedRows = buffer.sort(context.idleCores(), lender);
    memory.resize(
        sortedRows instanceof RangeSortedRows ranges
            ? ranges.fitInto(memory.bytes(), SortedRunMerger.bytesToMerge(bytesPerRow))
            : rowBytes + (long) Integer.BYTES * rows);
    return sortedRows;
  }

  private void spill() {
    if (buffer.rows() == 0) {
      return;
    }
    SpillFile run = new SpillFile(context, columns);
    runs.add(run);
    writeBuffer(run);
    memory.close();
    if (runs.size() >= MAX_RUNS) {
      mergeShortest(Math.min(fanIn(), MAX_RUNS / 2));
    }
  }

  private void writeBuffer(SpillFile run) {
    try (SortedRows sortedRows = sortBuffer(VectorArena.reusing())) {
      int blockRows = blockRows();
      while (sortedRows.hasNext()) {
        run.append(sortedRows.next(blockRows));
      }
    }
  }

  private void mergeShortest(int count) {
    runs.sort(Comparator.comparingLong(SpillFile::rows));
    List<SpillFile> shortest = runs.subList(0, count);
    SpillFile longer = new SpillFile(context, columns);
    try (BatchOperator merge = merge(shortest, blockRows())) {
      for (Batch batch = merge.next(); batch != null; batch = merge.next()) {
        longer.append(batch);
      }
    }
    shortest.clear();
    runs.add(longer);
  }

  private BatchOperator merge(List<SpillFile> files, int batchRows) {
    return new SortedRunMerger(
        context, ordering, files.stream().map(SpillFile::drain).toList(), memory, batchRows);
  }

  /**
   * The rows per spilled block. With little memory the blocks are small, so that a merge can still
   * hold one block of each of many runs.
   */
  private int blockRows() {
    long affordable = memory.allowance() / (MAX_RUNS * SortedRunMerger.bytesToMerge(bytesPerRow));
    return Math.clamp(affordable, Math.clamp((16 << 10) / bytesPerRow, 1, 64), Batch.TARGET_ROWS);
  }

  private int fanIn() {
    long bytesPerRun = blockRows() * SortedRunMerger.bytesToMerge(bytesPerRow);
    return Math.clamp(memory.allowance() / bytesPerRun, 2, MAX_RUNS);
  }
}
