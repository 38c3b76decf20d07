package io.stowage.storage.read;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.stage.TaskInput;
import io.stowage.storage.format.DataFileIndex;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.RowGroupDescriptor;
import io.stowage.storage.store.LocalFileReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of one file that pass a filter, in the file's order. Pages are decoded only on
 * demand.
 */
public final class DataFileScanner implements AutoCloseable {
  /** A file up to this size is read whole, since that costs less than a read for each field. */
  private static final int SMALL_FILE_BYTES = 1 << 16;

  private static final int READ_AHEAD_BYTES = 1 << 16;

  private final PreparedScan spec;
  private final LocalFileReader file;
  private final DataFileIndex index;

  /** For each of the scan's columns, its position in the file, or -1 if the file lacks it. */
  private final int[] storedColumns;

  private final Iterator<RowGroupDescriptor> groups;
  private final long indexBytes;
  private final FileRowPositions positions;
  private final FileReadBuffer metadata;

  /** By the column's position in the file. */
  private final Map<Integer, FileReadBuffer> columnBuffers = new HashMap<>();

  /** The scan has the pages that begin at the positions from {@code firstRow} up to this one. */
  private final long endRow;

  private final long firstRow;
  private VectorArena arena = VectorArena.HEAP;
  private @Nullable RowGroupScanner current;

  /**
   * The rows left in the current row group, for a scan that has no columns and only counts rows.
   */
  private int remainingRowsToCount;

  private long scannedRows;

  /** The position in the file of the next row group's first row. */
  private long nextGroupStart;

  DataFileScanner(
      PreparedScan spec,
      LocalFileReader file,
      FileIndexCache indexes,
      TaskInput.Portion portion,
      FileRowPositions positions) {
    this.spec = spec;
    this.positions = positions;
    this.file = file;
    this.metadata = new FileReadBuffer(file, 0);
    long size = file.file().size();
    if (size <= SMALL_FILE_BYTES) {
      metadata.fetch(0, (int) size, size);
    }
    this.index = indexes.indexOf(file, metadata);
    spec.check(file.file(), index);
    this.indexBytes = FileIndexCache.weightOf(index);

    this.storedColumns =
        IntStream.range(0, spec.scan().fields().size())
            .map(c -> spec.isRowId(c) ? -1 : index.stamp().columnOf(spec.identityOf(c).id()))
            .toArray();
    this.groups = index.groups().iterator();
    this.firstRow = index.rows() * portion.index() / portion.count();
    this.endRow = index.rows() * (portion.index() + 1) / portion.count();
  }

  /** Has each batch's arrays lent by this arena, which is recycled before the next is decoded. */
  public void decodeInto(VectorArena lender) {
    arena = lender;
  }

  /** The next rows, at least one, with the scan's columns; or null at the end. */
  public @Nullable Batch next() {
    while (true) {
      RowSizeAndCancellationGuard.checkCancelled();
      Batch batch;
      if (current != null && current.nextPage()) {
        scannedRows += current.pageRows();
        batch = current.read(arena);
      } else if (remainingRowsToCount > 0) {
        batch = nextBatchWithoutColumns();
      } else if (groups.hasNext()) {
        enter(groups.next());
        batch = null;
      } else {
        current = null;
        return null;
      }
      if (batch != null) {
        return batch;
      }
    }
  }

  private void enter(RowGroupDescriptor group) {
    current = null;
    long start = nextGroupStart;
    nextGroupStart += group.rows();
    if (start >= endRow
        || nextGroupStart <= firstRow
        || !spec.mayPass(column -> bounds(group, spec.positionOf(column)))) {
      return;
    }
    if (storedColumns.length == 0) {
      long first = Math.max(start, firstRow);
      int rows = (int) (Math.min(nextGroupStart, endRow) - first);
      remainingRowsToCount = rows - positions.deleted().countAmong(first, rows);
      return;
    }
    StoredRowGroup stored =
        StoredRowGroup.of(
            index, group, metadata.verified(group.directory(), 0), this::bufferOf, spec.buffers());
    int[] pageRows = stored.pageRows();
    long[] starts = new long[pageRows.length + 1];
    Arrays.setAll(starts, page -> page == 0 ? start : starts[page - 1] + pageRows[page - 1]);
    List<ColumnPages> chunks = new ArrayList<>();
    for (int c = 0; c < storedColumns.length; c++) {
      chunks.add(storedColumns[c] < 0 ? computed(c, starts) : stored.column(storedColumns[c]));
    }
    current = new RowGroupScanner(spec, starts, chunks, positions.deleted(), firstRow, endRow);
    file.willRead(current.planReads());
  }

  private FileReadBuffer bufferOf(int storedColumn) {
    int readAhead = Math.min(READ_AHEAD_BYTES, Batch.TARGET_BYTES / storedColumns.length);
    return file.file().size() <= SMALL_FILE_BYTES
        ? metadata
        : columnBuffers.computeIfAbsent(storedColumn, _ -> new FileReadBuffer(file, readAhead));
  }

  private ColumnPages computed(int position, long[] starts) {
    return spec.isRowId(position)
        ? new ColumnPages.RowIds(page -> positions.firstRowId() + starts[page])
        : new ColumnPages.Added(initialValue(position), page -> starts[page]);
  }

  private MinMaxStatistics bounds(RowGroupDescriptor group, int position) {
    if (spec.isRowId(position)) {
      return MinMaxStatistics.unknown(0, group.rows());
    }
    return storedColumns[position] < 0
        ? MinMaxStatistics.of(initialValue(position).value())
        : group.fields().get(storedColumns[position]);
  }

  private Literal initialValue(int position) {
    return new Literal(
        spec.identityOf(position).initialValue(), spec.scan().columns().get(position).type());
  }

  /** A filter over no columns lets all rows pass, or none. */
  private @Nullable Batch nextBatchWithoutColumns() {
    Batch batch = Batch.of(Math.min(remainingRowsToCount, Batch.TARGET_ROWS));
    remainingRowsToCount -= batch.rows();
    scannedRows += batch.rows();
    int[] only = SelectionVectors.all(1);
    int[] passed = spec.buffers().selectionBeside(only, 1);
    return spec.predicates().stream()
            .allMatch(predicate -> predicate.narrow(batch, only, 1, passed) > 0)
        ? batch
        : null;
  }

  /** The number of rows so far that min/max statistics did not rule out. */
  public long scannedRows() {
    return scannedRows;
  }

  /**
   * The memory held by the file's index, which stays alive if the cache drops it, and by at most a
   * page and a dictionary for each column.
   */
  public long retainedBytes() {
    long buffers = indexBytes + metadata.retainedBytes() + positions.deleted().retainedBytes();
    for (FileReadBuffer buffer : columnBuffers.values()) {
      buffers += buffer.retainedBytes();
    }
    return buffers + (current == null ? 0 : current.retainedBytes());
  }

  @Override
  public void close() {
    file.close();
  }
}
