package io.stowage.storage.read;

import io.stowage.columns.expression.SelectionVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.expr.Column;
import io.stowage.storage.deletion.DeletionVector;
import io.stowage.storage.disk.ByteRange;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.format.MinMaxStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Scans one row group, page by page. Each predicate is first tested against the page's min/max
 * statistics. A column is decoded only when a predicate needs it, or when some row has passed all
 * predicates.
 */
final class RowGroupScanner {
  private final PreparedScan spec;

  /** The position in the file of each page's first row, and of the row after the last. */
  private final long[] starts;

  private final List<ColumnPages> chunks;
  private final DeletionVector deleted;

  /** The pages that may have rows for the scan. */
  private final int[] wanted;

  private int visited;
  private int page;

  /** The columns of the current page that predicates have needed. */
  private final @Nullable Vector[] decoded;

  /**
   * Scans the pages whose first rows are from {@code firstRow} up to {@code endRow} in the file.
   * There must be a chunk for each of the scan's columns.
   */
  RowGroupScanner(
      PreparedScan spec,
      long[] starts,
      List<ColumnPages> chunks,
      DeletionVector deleted,
      long firstRow,
      long endRow) {
    this.spec = spec;
    this.starts = starts;
    this.deleted = deleted;
    this.chunks = chunks;
    this.decoded = new Vector[chunks.size()];
    int[] found = new int[starts.length];
    int count = 0;
    for (page = 0; page < starts.length - 1 && starts[page] < endRow; page++) {
      if (starts[page] >= firstRow && spec.mayPass(this::bounds)) {
        found[count++] = page;
      }
    }
    this.wanted = Arrays.copyOf(found, count);
  }

  /**
   * The parts of the file that the scan may read, in ascending order and with neighbours merged.
   */
  List<ByteRange> planReads() {
    List<ChecksummedRange> parts = new ArrayList<>();
    for (int c = 0; wanted.length > 0 && c < chunks.size(); c++) {
      parts.addAll(chunks.get(c).restrictTo(wanted));
    }
    parts.sort((a, b) -> Long.compare(a.position(), b.position()));
    List<ByteRange> merged = new ArrayList<>();
    for (int next = 0; next < parts.size(); ) {
      long start = parts.get(next).position();
      long end = start;
      for (; next < parts.size() && parts.get(next).position() <= end; next++) {
        end = Math.max(end, parts.get(next).end());
      }
      merged.add(new ByteRange(start, end - start));
    }
    return merged;
  }

  /** Moves to the next page that may have rows for the filter; false if there is none. */
  boolean nextPage() {
    while (visited < wanted.length) {
      page = wanted[visited++];
      // A runtime filter may have become stricter since the pages were chosen.
      if (spec.mayPass(this::bounds)) {
        return true;
      }
    }
    return false;
  }

  int pageRows() {
    return (int) (starts[page + 1] - starts[page]);
  }

  /**
   * The page's rows that pass the filter, or null if none does.
   *
   * @param output is recycled, and then lends the result's arrays
   */
  @Nullable Batch read(VectorArena output) {
    VectorArena work = output.or(spec.buffers().arena());
    work.recycle();
    try {
      return filter(work, output);
    } finally {
      Arrays.fill(decoded, null);
    }
  }

  private @Nullable Batch filter(VectorArena work, VectorArena output) {
    int rows = pageRows();
    int[] survivors = SelectionVectors.all(rows);
    int count = rows;
    if (deleted.countAmong(starts[page], rows) > 0) {
      survivors = spec.buffers().selectionBeside(survivors, rows);
      count = deleted.selectLive(starts[page], rows, survivors);
    }
    for (PredicateOrder.Step step : spec.order().forNextPage()) {
      PushdownPredicate predicate = step.predicate();
      if (count > 0 && !predicate.allPass(this::bounds)) {
        int[] candidates = survivors;
        int tried = count;
        survivors = spec.buffers().selectionBeside(candidates, rows);
        count = predicate.narrow(inputsOf(predicate, work), candidates, tried, survivors);
        step.record(tried, count);
        if (predicate.dropsNulls()) {
          forgetNulls(spec.positionOf(predicate.inputs().getFirst()));
        }
      }
    }
    if (count == 0) {
      return null;
    }
    Vector[] columns = new Vector[chunks.size()];
    if (output.lends()) {
      Arrays.setAll(columns, position -> column(position, work));
      Batch all = Batch.of(rows, columns);
      return count == rows ? all : all.select(survivors, count);
    }
    for (int position = 0; position < columns.length; position++) {
      columns[position] =
          count == rows && decoded[position] == null
              ? chunks.get(position).read(page, output)
              : column(position, work).gather(survivors, count, output);
    }
    return Batch.of(count, columns);
  }

  /** No survivor is NULL in this column, so nobody need gather or count its flags. */
  private void forgetNulls(int position) {
    if (decoded[position] instanceof LongVector wholes && wholes.codes() != null) {
      decoded[position] = wholes.withNulls(null);
    }
  }

  private Batch inputsOf(PushdownPredicate predicate, VectorArena work) {
    Vector[] inputs = new Vector[predicate.inputs().size()];
    for (int i = 0; i < inputs.length; i++) {
      inputs[i] = column(spec.positionOf(predicate.inputs().get(i)), work);
    }
    return Batch.of(pageRows(), inputs);
  }

  private Vector column(int position, VectorArena work) {
    Vector vector = decoded[position];
    if (vector == null) {
      vector = chunks.get(position).read(page, work);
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
