package io.stowage.storage.read;

import io.stowage.columns.vector.Batch;
import io.stowage.model.expr.Column;
import io.stowage.model.limit.WorkLimits;
import io.stowage.model.stage.Source;
import io.stowage.model.type.DataType;
import io.stowage.storage.format.Bounds;
import io.stowage.storage.format.Directory;
import io.stowage.storage.format.FileIndex;
import io.stowage.storage.format.RowGroup;
import io.stowage.storage.store.OpenFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Returns the rows of one file that pass a filter, in the file's order. Pages are decoded only on
 * demand.
 */
public final class FileScan implements AutoCloseable {
  /** A file up to this size is read whole, since that costs less than a read for each field. */
  private static final int SMALL_FILE_BYTES = 1 << 16;

  private static final int READ_AHEAD_BYTES = 1 << 15;

  private final ScanSpec spec;
  private final OpenFile file;
  private final List<DataType> types;
  private final Iterator<RowGroup> groups;
  private final Window metadata;
  private final List<Window> windows;
  private @Nullable GroupScan current;

  /**
   * The rows left in the current row group, for a scan that has no columns and only counts rows.
   */
  private int blankRows;

  private long scannedRows;

  FileScan(ScanSpec spec, OpenFile file, IndexCache indexes, Source.Stretch stretch) {
    this.spec = spec;
    this.file = file;
    this.metadata = new Window(file, 0);
    long size = file.file().size();
    boolean small = size <= SMALL_FILE_BYTES;
    if (small) {
      metadata.fetch(0, (int) size, size);
    }
    FileIndex index = indexes.indexOf(file, metadata);
    spec.check(file.file(), index);
    this.types = index.stamp().types();
    this.groups = stretch.of(index.groups()).iterator();
    int readAhead =
        Math.min(READ_AHEAD_BYTES, Batch.TARGET_BYTES / Math.max(1, spec.scan().fields().size()));
    this.windows =
        spec.scan().fields().stream()
            .map(_ -> small ? metadata : new Window(file, readAhead))
            .toList();
  }

  /** The next rows, at least one, with the scan's columns; or null at the end. */
  public @Nullable Batch next() {
    while (true) {
      WorkLimits.checkCancelled();
      Batch batch;
      if (current != null && current.advance()) {
        scannedRows += current.pageRows();
        batch = current.read();
      } else if (blankRows > 0) {
        batch = nextBlank();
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

  private void enter(RowGroup group) {
    current = null;
    List<Integer> fields = spec.scan().fields();
    Function<Column, Bounds> bounds =
        column -> group.fields().get(fields.get(spec.positionOf(column)));
    if (!spec.mayPass(bounds)) {
      return;
    }
    if (fields.isEmpty()) {
      blankRows = group.rows();
      return;
    }
    Directory directory = new Directory(types, metadata.verified(group.directory(), 0));
    List<ChunkReader> chunks = new ArrayList<>();
    for (int c = 0; c < fields.size(); c++) {
      int field = fields.get(c);
      chunks.add(
          new ChunkReader(types.get(field), directory.chunk(field), windows.get(c), spec.space()));
    }
    current = new GroupScan(spec, chunks);
  }

  /** A filter over no columns lets all rows pass, or none. */
  private @Nullable Batch nextBlank() {
    Batch batch = Batch.of(Math.min(blankRows, Batch.TARGET_ROWS));
    blankRows -= batch.rows();
    scannedRows += batch.rows();
    int[] passed = spec.space().everyRow(1);
    return spec.sieves().stream().allMatch(sieve -> sieve.narrow(batch, passed, 1) > 0)
        ? batch
        : null;
  }

  /** The number of rows so far that min/max statistics did not rule out. */
  public long scannedRows() {
    return scannedRows;
  }

  /**
   * The memory held by buffers and dictionaries, which is at most a page and a dictionary for each
   * column.
   */
  public long retainedBytes() {
    long buffers = metadata.retainedBytes();
    for (Window window : windows) {
      buffers += window == metadata ? 0 : window.retainedBytes();
    }
    return buffers + (current == null ? 0 : current.retainedBytes());
  }

  @Override
  public void close() {
    file.close();
  }
}
