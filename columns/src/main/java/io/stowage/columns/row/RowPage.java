package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Packed rows, ordered by their buckets. A page has the tightest layout for its own values, and
 * needs nothing else to be read.
 *
 * <pre>
 *   scanner 1..40,000 or NULL   16 + 1 bits \
 *   day, one of 294              9 bits      } one word for each row
 *   status, one of 7 texts       3 bits     /
 *   comment, up to 200 bytes    beside the rows, in their order
 * </pre>
 *
 * <p>Pages are immutable, and any thread may read one until it is closed. A view shares the rows of
 * its page, and is closed by itself. The rows' array is reused once the page and all its views have
 * been closed, so a thread that could race with a close must read through a view of its own.
 */
public final class RowPage implements AutoCloseable {
  private final List<DataType> types;
  private final RowRange range;
  private final BucketIndex index;
  private final int fixedBytesPerRow;
  private final boolean hasHeapColumns;
  private final AtomicInteger openViews;
  private final AtomicBoolean closed = new AtomicBoolean();

  RowPage(List<DataType> types, RowRange range, BucketIndex index) {
    this(types, range, index, new AtomicInteger(1));
  }

  private RowPage(
      List<DataType> types, RowRange range, BucketIndex index, AtomicInteger openViews) {
    this.types = types;
    this.range = range;
    this.index = index;
    this.openViews = openViews;
    this.fixedBytesPerRow = Long.BYTES * Math.max(range.width(), types.size());
    this.hasHeapColumns = HeapColumn.isAmong(range.columns());
  }

  public List<DataType> types() {
    return types;
  }

  public int rows() {
    return range.count();
  }

  /** A row's bucket is this many of the top bits of its hash, as an unsigned number. */
  public int bucketBits() {
    return index.bits();
  }

  /** The number of rows in the buckets before this one, which may be one past the last. */
  public int start(int bucket) {
    return Math.clamp((long) index.start(bucket) - range.first(), 0, range.count());
  }

  /** A view of the buckets from {@code from} up to {@code to}. They keep their numbers. */
  public RowPage buckets(int from, int to) {
    return slice(start(from), start(to));
  }

  /** A view of the rows from {@code from} up to {@code to}. */
  public RowPage slice(int from, int to) {
    return view(types, range().slice(from, to));
  }

  /** A view of some columns. Its rows are as wide as before. */
  public RowPage project(int... positions) {
    PackedColumn[] columns = new PackedColumn[positions.length];
    Arrays.setAll(columns, c -> range.columns()[positions[c]]);
    return view(
        Arrays.stream(positions).mapToObj(types::get).toList(),
        new RowRange(
            range().words(),
            range.width(),
            SharedLayouts.intern(columns),
            range.first(),
            range.count()));
  }

  /** As {@link Batch#measure}. */
  public DataSize measure() {
    return measure(0, rows());
  }

  /** Measures the rows from {@code from} up to {@code to}. */
  public DataSize measure(int from, int to) {
    RowRange rows = range().slice(from, to);
    long bytes = (long) rows.count() * DataSize.ROW_BYTES;
    for (int c = 0; c < types.size() && from < to; c++) {
      bytes += rows.columns()[c].weight(rows, types.get(c));
    }
    return new DataSize(rows.count(), bytes);
  }

  /** The heap that this keeps alive, which for a view is that of the whole page. */
  public long retainedBytes() {
    long bytes = 192L + (long) Long.BYTES * range.words().length + index.retainedBytes();
    for (PackedColumn column : range.columns()) {
      bytes +=
          switch (column) {
            case HeapColumn(Vector values) -> values.retainedBytes();
            case CodedText text ->
                256L + text.dictionary().bytes().length + 4L * text.dictionary().count();
            case PackedWholes _, PackedDoubles _ -> 96;
            case PackedNumerics _, InlineText _ -> 224;
          };
    }
    return bytes;
  }

  /** About what these rows take as vectors. */
  public long expandedBytes(int from, int to) {
    long bytes = (long) fixedBytesPerRow * (to - from);
    for (int c = 0; hasHeapColumns && c < types.size(); c++) {
      bytes +=
          range.columns()[c] instanceof HeapColumn heap
              ? heap.bytes(range.first() + from, range.first() + to)
              : 0;
    }
    return bytes;
  }

  RowRange range() {
    if (closed.get()) {
      throw new IllegalStateException("a page of rows was read after it had been closed");
    }
    return range;
  }

  BucketIndex index() {
    return index;
  }

  private RowPage view(List<DataType> viewTypes, RowRange rows) {
    if (openViews.getAndUpdate(open -> open == 0 ? 0 : open + 1) == 0) {
      throw new IllegalStateException("a page of rows was closed while a view was taken");
    }
    return new RowPage(viewTypes, rows, index, openViews);
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true) && openViews.decrementAndGet() == 0) {
      PagePool.giveBack(range.words());
    }
  }
}
