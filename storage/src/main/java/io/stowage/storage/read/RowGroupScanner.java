package io.stowage.storage.read;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.expr.Column;
import io.stowage.storage.deletion.DeletionVector;
import io.stowage.storage.format.MinMaxStatistics;
import io.stowage.storage.format.PageDescriptor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans one row group, page by page. Each predicate is first tested against the page's min/max
 * statistics. A column is decoded only when a predicate needs it, or when some row has passed all
 * predicates.
 */
final class RowGroupScanner {
  /**
   * If at most one row in this many passes, the passing rows are copied out and the pages' arrays
   * are reused.
   */
  private static final int SPARSE = 2;

  private final PreparedScan spec;
  private final List<PageDescriptor> pages;
  private final List<ColumnPages> chunks;
  private final DeletionVector deleted;
  private int page = -1;

  /** The positions in the file of the current page's first row, and of the row after its last. */
  private long pageStart;

  private long pageEnd;

  private final @Nullable Vector[] decoded;

  /**
   * There must be a chunk for each of the scan's columns. The pages may be those of any column, and
   * begin at {@code start} in the file.
   */
  RowGroupScanner(
      PreparedScan spec,
      List<PageDescriptor> pages,
      List<ColumnPages> chunks,
      DeletionVector deleted,
      long start) {
    this.pages = pages;
    this.spec = spec;
    this.deleted = deleted;
    this.pageEnd = start;
    this.chunks = chunks;
    this.decoded = new Vector[chunks.size()];
  }

  /** Moves to the next page that may have rows for the filter; false if there is none. */
  boolean nextPage() {
    while (++page < pages.size()) {
      pageStart = pageEnd;
      pageEnd += pageRows();
      if (spec.mayPass(this::bounds)) {
        return true;
      }
    }
    return false;
  }

  int pageRows() {
    return pages.get(page).rows();
  }

  /** The page's rows that pass the filter, or null if none does. */
  @Nullable Batch read() {
    try {
      return filter();
    } finally {
      Arrays.fill(decoded, null);
    }
  }

  private @Nullable Batch filter() {
    int rows = pageRows();
    int[] survivors = spec.buffers().everyRow(rows);
    int count = deleted.selectLive(pageStart, rows, survivors);
    if (count == 0) {
      return null;
    }
    for (PushdownPredicate predicate : spec.predicates()) {
      if (!predicate.allPass(this::bounds)) {
        count = predicate.narrow(inputsOf(predicate), survivors, count);
        if (count == 0) {
          recycle();
          return null;
        }
      }
    }
    Vector[] columns = new Vector[chunks.size()];
    if (count <= rows / SPARSE) {
      for (int position = 0; position < columns.length; position++) {
        columns[position] = column(position).gather(survivors, count);
        chunks.get(position).recycle(column(position));
      }
      return Batch.of(count, columns);
    }
    for (int position = 0; position < columns.length; position++) {
      columns[position] = column(position);
    }
    Batch all = Batch.of(rows, columns);
    return count == rows ? all : all.select(survivors, count);
  }

  private Batch inputsOf(PushdownPredicate predicate) {
    Vector[] inputs = new Vector[predicate.inputs().size()];
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = column(spec.positionOf(predicate.inputs().get(i)));
    }
    return Batch.of(pageRows(), inputs);
  }

  private void recycle() {
    for (int position = 0; position < decoded.length; position++) {
      Vector vector = decoded[position];
      if (vector != null) {
        chunks.get(position).recycle(vector);
      }
    }
  }

  private Vector column(int position) {
    Vector vector = decoded[position];
    if (vector == null) {
      vector = chunks.get(position).read(page);
      decoded[position] = vector;
    }
    return vector;
  }

  private MinMaxStatistics bounds(Column column) {
    return chunks.get(spec.positionOf(column)).bounds(page);
  }

  long retainedBytes() {
    long bytes = 0;
    for (ColumnPages chunk : chunks) {
      bytes += chunk.retainedBytes();
    }
    return bytes;
  }
}
