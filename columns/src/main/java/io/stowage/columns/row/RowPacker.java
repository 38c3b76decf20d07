package io.stowage.columns.row;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.Vector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.model.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Packs batches into {@link RowPage}s. A batch is packed as it comes, while it is still in the
 * cache, in a layout that the earlier ones suggest. Once a page's worth is there, a counting sort
 * moves each row to its final place. The rows of a bucket keep their order.
 *
 * <p>A batch that does not fit the layout ends the page, or if that is still small has its rows
 * unpacked again. Batches then wait as vectors until there are enough to plan a new layout. They
 * also wait so, for the whole page, if a column is too wide to lie in the rows.
 */
public final class RowPacker {
  /** Enough for a few thousand buckets to have a hundred narrow rows each in every page. */
  public static final long BUFFER_BYTES = 4 << 20;

  public static final int MOST_BUCKET_BITS = 21;

  /** With few buckets a page ends early, so that its rows are still in the cache when they move. */
  private static final int CACHED_ROWS = 3 * Batch.TARGET_ROWS;

  private static final int MOST_ROWS_PER_BUCKET = 512;
  private static final int BYTES_PER_BATCH = 96;
  private static final int ROWS_OF_FIRST_LAYOUT = 2 * Batch.TARGET_ROWS;

  /** A page's rows grow this many times between two layouts, so few are ever packed twice. */
  private static final int GROWTH_PER_LAYOUT = 4;

  private final List<DataType> types;
  private final int bucketBits;
  private final long bufferBytes;
  private final Consumer<RowPage> sink;

  // The open page's rows are all in one of these two.
  private final List<Batch> waiting = new ArrayList<>();
  private final List<PackedBatch> packed = new ArrayList<>();

  /** For each batch of the open page, each row's bucket. The arrays serve later pages too. */
  private final List<int[]> buckets = new ArrayList<>();

  /** After a zero, the number of rows in each bucket. */
  private int[] counts;

  private @Nullable RowLayout layout;
  private long rowsOfNextLayout = ROWS_OF_FIRST_LAYOUT;
  private long bytes;
  private long expandedBytes;
  private int rows;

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
    this.counts = new int[(1 << bucketBits) + 1];
  }

  /** Adds rows to the first bucket. */
  public void add(Batch batch) {
    add(batch, new int[bucketBits == 0 ? 0 : batch.rows()]);
  }

  /** Adds each row to the given bucket. The batch may be lent. */
  public void add(Batch batch, int[] bucketOfRow) {
    if (batch.rows() == 0) {
      return;
    }
    if (!tryPack(batch)) {
      if (!packed.isEmpty() && expandedBytes >= bufferBytes / 2) {
        flush();
      }
      unpackAll();
      keepWaiting(batch.compact());
    }
    count(bucketOfRow, batch.rows());
    expandedBytes += batch.expandedBytes();
    if (packed.isEmpty() && rows >= rowsOfNextLayout && bytes < bufferBytes) {
      rowsOfNextLayout = (long) GROWTH_PER_LAYOUT * rows;
      if (!HeapColumn.isAmong(plan().columns())) {
        packWaiting();
        waiting.clear();
      }
    }
    if (bytes >= bufferBytes
        || rows >= Math.max(CACHED_ROWS, (long) MOST_ROWS_PER_BUCKET << bucketBits)) {
      flush();
    }
  }

  /** About the most memory that the rows take which are in no page yet. */
  public long bufferedBytes() {
    return bytes;
  }

  /** Ends the page, unless it is empty. More rows may follow. */
  public void flush() {
    if (rows == 0) {
      return;
    }
    if (packed.isEmpty()) {
      plan();
      packWaiting();
    }
    RowLayout used = Objects.requireNonNull(layout);
    for (int bucket = 1; bucket < counts.length; bucket++) {
      counts[bucket] += counts[bucket - 1];
    }
    boolean hasHeap = HeapColumn.isAmong(used.columns());
    int[] places = new int[hasHeap ? rows : 0];
    long[] words = PagePool.take(Math.multiplyExact(rows, used.width()));
    scatter(words, places);
    PackedColumn[] columns = hasHeap ? used.withHeapColumnsOf(waiting, places) : used.columns();
    RowPage page =
        new RowPage(
            types,
            new RowRange(words, used.width(), columns, 0, rows),
            new BucketIndex(bucketBits, 0, counts));
    counts = new int[counts.length];
    waiting.clear();
    packed.clear();
    bytes = 0;
    rows = 0;
    expandedBytes = 0;
    sink.accept(page);
  }

  private boolean tryPack(Batch batch) {
    return layout != null
        && waiting.isEmpty()
        && !HeapColumn.isAmong(layout.columns())
        && pack(batch, layout);
  }

  private boolean pack(Batch batch, RowLayout into) {
    PackedBatch words = PackedBatch.of(batch, into);
    if (words != null) {
      packed.add(words);
      bytes += BYTES_PER_BATCH + ((long) Long.BYTES * into.width() + Integer.BYTES) * batch.rows();
    }
    return words != null;
  }

  private RowLayout plan() {
    if (layout == null && rows >= ROWS_OF_FIRST_LAYOUT) {
      layout = RowLayout.of(waiting.subList(0, 1));
    }
    layout = layout == null ? RowLayout.of(waiting) : layout.grownFor(waiting);
    return layout;
  }

  private void packWaiting() {
    bytes = 0;
    for (Batch batch : waiting) {
      if (!pack(batch, Objects.requireNonNull(layout))) {
        throw new IllegalStateException("rows do not fit the layout that was planned for them");
      }
    }
  }

  private void unpackAll() {
    bytes = packed.isEmpty() ? bytes : 0;
    for (PackedBatch batch : packed) {
      keepWaiting(batch.unpack(Objects.requireNonNull(layout)));
      batch.release();
    }
    packed.clear();
  }

  private void keepWaiting(Batch kept) {
    waiting.add(kept);
    bytes += kept.expandedBytes() + (long) Integer.BYTES * kept.rows();
    for (int c = 0; c < kept.width(); c++) {
      Vector values = kept.column(c) instanceof NumericVector n ? n.unscaled() : kept.column(c);
      if (values instanceof LongVector wholes && wholes.codes() != null) {
        bytes -= (long) (Long.BYTES - Integer.BYTES) * kept.rows();
      }
    }
  }

  /** Keeps and counts the buckets of the batch that was added last. */
  private void count(int[] bucketOfRow, int added) {
    rows += added;
    if (bucketBits == 0) {
      counts[1] = rows;
      return;
    }
    int[] own = counts;
    for (int row = 0; row < added; row++) {
      own[bucketOfRow[row] + 1]++;
    }
    int number = waiting.size() + packed.size() - 1;
    if (number == buckets.size()) {
      buckets.add(Arrays.copyOf(bucketOfRow, added));
    } else if (buckets.get(number).length < added || buckets.get(number).length > 2 * added) {
      buckets.set(number, Arrays.copyOf(bucketOfRow, added));
    } else {
      System.arraycopy(bucketOfRow, 0, buckets.get(number), 0, added);
    }
  }

  /** Moves the rows to their page. {@code allPlaces} receives where, unless it is empty. */
  private void scatter(long[] words, int[] allPlaces) {
    int[] next = counts.clone();
    VectorArena scratch = VectorArena.reusing();
    if (bucketBits > 0) {
      // Writing in order brings the page into the cache faster than scattered writes would.
      Arrays.fill(words, 0);
    }
    for (int number = 0, first = 0; number < packed.size(); number++) {
      PackedBatch batch = packed.get(number);
      int[] places = scratch.ints(batch.rows());
      if (bucketBits == 0) {
        placeInOrder(first, batch.rows(), places);
      } else {
        place(buckets.get(number), batch.rows(), next, places);
      }
      batch.scatter(places, words);
      batch.release();
      if (allPlaces.length > 0) {
        System.arraycopy(places, 0, allPlaces, first, batch.rows());
      }
      first += batch.rows();
      scratch.recycle();
    }
  }

  private static void place(int[] bucketOfRow, int count, int[] next, int[] places) {
    for (int row = 0; row < count; row++) {
      places[row] = next[bucketOfRow[row]]++;
    }
  }

  private static void placeInOrder(int first, int count, int[] places) {
    for (int row = 0; row < count; row++) {
      places[row] = first + row;
    }
  }
}
