package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Packs batches into {@link RowPage}s. It buffers the batches of one page, so that it knows their
 * exact bounds and how many rows each bucket has. Then it writes each row once, to its final place.
 * The rows of a bucket keep their order.
 */
public final class RowPacker {
  /** Enough for a few hundred buckets to have a hundred narrow rows each in every page. */
  public static final long BUFFER_BYTES = 4 << 20;

  public static final int MOST_BUCKET_BITS = 21;

  private final List<DataType> types;
  private final int bucketBits;
  private final long bufferBytes;
  private final Consumer<RowPage> sink;
  private final List<Batch> buffered = new ArrayList<>();
  private long expandedBytes;
  private int rows;

  /** Each buffered row's bucket, and then its place in the page. */
  private int[] places = new int[0];

  private long[][] batchWords = new long[0][];

  /** The last page's layout. The next page keeps or widens it, unless that would cost a word. */
  private @Nullable RowLayout former;

  @SuppressWarnings("ArrayRecordComponent")
  private record RowLayout(PackedColumn[] columns, int width) {}

  /**
   * Makes a packer that hands each page to {@code sink}, which then owns it.
   *
   * @param bufferBytes a page ends when its batches take about this much memory
   */
  public RowPacker(List<DataType> types, int bucketBits, long bufferBytes, Consumer<RowPage> sink) {
    this.types = List.copyOf(types);
    this.bucketBits = Objects.checkIndex(bucketBits, MOST_BUCKET_BITS + 1);
    this.bufferBytes = bufferBytes;
    this.sink = sink;
  }

  /** Adds rows to the first bucket. */
  public void add(Batch batch) {
    makeRoom(batch.rows());
    Arrays.fill(places, rows, rows + batch.rows(), 0);
    buffer(batch);
  }

  /** Adds each row to the bucket that the top bits of its hash name. */
  public void add(Batch batch, long[] hashes) {
    makeRoom(batch.rows());
    int[] buckets = places;
    int shift = Long.SIZE - 1 - bucketBits;
    for (int i = 0, count = batch.rows(), first = rows; i < count; i++) {
      buckets[first + i] = (int) (hashes[i] >>> 1 >>> shift);
    }
    buffer(batch);
  }

  /** Adds each row to the given bucket. */
  public void add(Batch batch, int[] buckets) {
    makeRoom(batch.rows());
    System.arraycopy(buckets, 0, places, rows, batch.rows());
    buffer(batch);
  }

  /** About the most memory that the rows take which are in no page yet. */
  public long bufferedBytes() {
    return expandedBytes;
  }

  /** Ends the page, unless it is empty. More rows may follow. */
  public void flush() {
    if (rows == 0) {
      return;
    }
    BucketIndex index = placeRows();
    RowLayout layout = plan(former);
    if (former != null && layout.width() > former.width()) {
      RowLayout tightest = plan(null);
      layout = tightest.width() < layout.width() ? tightest : layout;
    }
    PackedColumn[] columns = layout.columns();
    int width = layout.width();
    former = HeapColumn.isAmong(columns) ? null : layout;
    long[] words = PagePool.take(Math.multiplyExact(rows, width));
    int first = 0;
    for (Batch batch : buffered) {
      pack(batch, columns, width);
      for (int word = 0; word < width; word++) {
        scatter(batchWords[word], batch.rows(), places, first, words, width, word);
      }
      first += batch.rows();
    }
    RowPage page = new RowPage(types, new RowRange(words, width, columns, 0, rows), index);
    buffered.clear();
    expandedBytes = 0;
    rows = 0;
    sink.accept(page);
  }

  private RowLayout plan(@Nullable RowLayout covered) {
    BitFieldAllocator fields = new BitFieldAllocator();
    PackedColumn[] columns = new PackedColumn[types.size()];
    for (int c = 0; c < columns.length; c++) {
      List<Vector> parts = new ArrayList<>(buffered.size());
      for (Batch batch : buffered) {
        parts.add(batch.column(c));
      }
      columns[c] =
          PackedColumn.plan(parts, covered == null ? null : covered.columns()[c], places, fields);
    }
    return new RowLayout(SharedLayouts.intern(columns), fields.words());
  }

  private void makeRoom(int more) {
    if (rows + more > places.length) {
      places = Arrays.copyOf(places, Math.max(rows + more, 2 * places.length));
    }
  }

  private void buffer(Batch batch) {
    if (batch.rows() == 0) {
      return;
    }
    Batch kept = batch.compact();
    buffered.add(kept);
    rows += kept.rows();
    expandedBytes += kept.expandedBytes() + (long) Integer.BYTES * kept.rows();
    for (int c = 0; c < kept.width(); c++) {
      Vector values = kept.column(c) instanceof NumericVector n ? n.unscaled() : kept.column(c);
      if (values instanceof LongVector wholes && wholes.codes() != null) {
        expandedBytes -= (long) (Long.BYTES - Integer.BYTES) * kept.rows();
      }
    }
    if (expandedBytes >= bufferBytes) {
      flush();
    }
  }

  /** A counting sort, which replaces each row's bucket by its place. */
  private BucketIndex placeRows() {
    int[] ofRow = places;
    int count = rows;
    int[] starts = new int[(1 << bucketBits) + 1];
    if (bucketBits == 0) {
      for (int row = 0; row < count; row++) {
        ofRow[row] = row;
      }
      starts[1] = count;
      return new BucketIndex(0, 0, starts);
    }
    for (int row = 0; row < count; row++) {
      starts[ofRow[row] + 1]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    int[] next = starts.clone();
    for (int row = 0; row < count; row++) {
      ofRow[row] = next[ofRow[row]]++;
    }
    return new BucketIndex(bucketBits, 0, starts);
  }

  /** Packs word by word and not row by row, so that the loops use vector instructions. */
  private void pack(Batch batch, PackedColumn[] columns, int width) {
    if (batchWords.length < width || batchWords[0].length < batch.rows()) {
      batchWords = new long[width][batch.rows() + batch.rows() / 8];
    }
    for (int word = 0; word < width; word++) {
      Arrays.fill(batchWords[word], 0, batch.rows(), 0);
    }
    for (int c = 0; c < columns.length; c++) {
      columns[c].pack(batch.column(c), batchWords);
    }
  }

  private static void scatter(
      long[] packed, int count, int[] places, int first, long[] into, int width, int word) {
    for (int i = 0; i < count; i++) {
      into[places[first + i] * width + word] = packed[i];
    }
  }
}
