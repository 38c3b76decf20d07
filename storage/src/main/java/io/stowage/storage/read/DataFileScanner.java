package io.stowage.storage.read;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.ColumnChunkIndex;
import io.stowage.storage.format.ColumnStorageType;
import io.stowage.storage.format.DataFileIndex;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.PageDescriptor;
import io.stowage.storage.format.RowGroupDescriptor;
import io.stowage.storage.format.RowGroupDirectory;
import io.stowage.storage.store.LocalFileReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of one file that pass a filter, in the file's order. Pages are decoded only on
 * demand.
 */
public final class DataFileScanner implements AutoCloseable {
  /** A file up to this size is read whole, since that costs less than a read for each field. */
  private static final int SMALL_FILE_BYTES = 1 << 16;

  private static final int READ_AHEAD_BYTES = 1 << 15;

  private final PreparedScan spec;
  private final LocalFileReader file;
  private final List<DataType> types;
  private final List<ColumnStorageType> storageTypes;

  /** For each of the scan's columns, its position in the file, or -1 if the file lacks it. */
  private final int[] storedColumns;

  private final Iterator<RowGroupDescriptor> groups;
  private final long indexBytes;
  private final FileRowPositions positions;
  private final FileReadBuffer metadata;
  private final List<FileReadBuffer> columnBuffers;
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
    boolean small = size <= SMALL_FILE_BYTES;
    if (small) {
      metadata.fetch(0, (int) size, size);
    }
    DataFileIndex index = indexes.indexOf(file, metadata);
    spec.check(file.file(), index);
    this.indexBytes = FileIndexCache.weightOf(index);
    this.types = index.stamp().types();
    this.storageTypes = index.columns();
    this.storedColumns =
        IntStream.range(0, spec.scan().fields().size())
            .map(c -> spec.isRowId(c) ? -1 : index.stamp().columnOf(spec.identityOf(c).id()))
            .toArray();
    this.groups = portion.of(index.groups()).iterator();
    this.nextGroupStart =
        portion.before(index.groups()).stream().mapToLong(RowGroupDescriptor::rows).sum();
    int readAhead =
        Math.min(READ_AHEAD_BYTES, Batch.TARGET_BYTES / Math.max(1, spec.scan().fields().size()));
    this.columnBuffers =
        spec.scan().fields().stream()
            .map(_ -> small ? metadata : new FileReadBuffer(file, readAhead))
            .toList();
  }

  /** The next rows, at least one, with the scan's columns; or null at the end. */
  public @Nullable Batch next() {
    while (true) {
      RowSizeAndCancellationGuard.checkCancelled();
      Batch batch;
      if (current != null && current.nextPage()) {
        scannedRows += current.pageRows();
        batch = current.read();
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
    if (!spec.mayPass(column -> bounds(group, spec.positionOf(column)))) {
      return;
    }
    if (storedColumns.length == 0) {
      remainingRowsToCount = group.rows() - positions.deleted().countAmong(start, group.rows());

      return;
    }
    RowGroupDirectory directory =
        new RowGroupDirectory(types, metadata.verified(group.directory(), 0));
    int paging = Math.max(0, storedColumns[0]);
    ColumnChunkIndex pagingChunk = directory.chunk(paging);
    List<ColumnPages> chunks = new ArrayList<>();
    for (int c = 0; c < storedColumns.length; c++) {
      int stored = storedColumns[c];
      chunks.add(
          stored < 0
              ? computed(c, start, pagingChunk.pages())
              : new ColumnChunkReader(
                  storageTypes.get(stored),
                  stored == paging ? pagingChunk : directory.chunk(stored),
                  columnBuffers.get(c),
                  spec.buffers()));
    }
    current = new RowGroupScanner(spec, pagingChunk.pages(), chunks, positions.deleted(), start);
  }

  private ColumnPages computed(int position, long start, List<PageDescriptor> pages) {
    return spec.isRowId(position)
        ? new ColumnPages.RowIds(positions.firstRowId() + start, pages)
        : new ColumnPages.Added(initialValue(position), pages);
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
    int[] passed = spec.buffers().everyRow(1);
    return spec.predicates().stream().allMatch(predicate -> predicate.narrow(batch, passed, 1) > 0)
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
    for (FileReadBuffer buffer : columnBuffers) {
      buffers += buffer == metadata ? 0 : buffer.retainedBytes();
    }
    return buffers + (current == null ? 0 : current.retainedBytes());
  }

  @Override
  public void close() {
    file.close();
  }
}
