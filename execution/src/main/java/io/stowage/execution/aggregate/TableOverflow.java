package io.stowage.execution.aggregate;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.execution.hash.GroupIdHashTable;
import io.stowage.execution.hash.KeyBuckets;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.BucketedRows;
import io.stowage.model.expr.Column;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes over from a hash table that has grown too large. It keeps the table's entries, and the
 * input rows that came after them, in the same buckets of their keys. Then it hands both back a few
 * buckets at a time, each time for an empty table.
 */
final class TableOverflow implements CloseableResource {
  /** Splitting this often separates all keys except those whose 64-bit hashes are equal. */
  static final int MAX_DEPTH = 8;

  /** Neighbouring buckets share a table while they have no more rows than this. */
  private static final int ROWS_PER_TABLE = 4 * Batch.TARGET_ROWS;

  /** Few rows may have overflowed because they are wide. */
  private static final int FEWEST_TABLES = 8;

  /** With little memory they share it while each row has this much of the pool. */
  private static final int POOL_BYTES_PER_ROW = 1024;

  /**
   * A table with fewer entries than this, and under {@link #SMALL_BYTES}, stays in memory even if
   * the pool refuses: spilling it would free almost nothing.
   */
  private static final int FEWEST_ENTRIES = 256;

  private static final int SMALL_BYTES = 4 * Batch.TARGET_BYTES;
  private static final long ALWAYS_KEPT_BYTES = 1 << 20;
  private static final long KEPT_BYTES_PER_ENTRY = 256;

  private final MemoryPool pool;
  private final long rowsPerTable;
  private final KeyBuckets buckets;
  private final BucketedRows entries;
  private final BucketedRows rows;
  private long added;
  private int nextBucket;

  /** {@code depth} says how often these rows have been split before. */
  TableOverflow(
      TaskContext context, List<Column> entryColumns, List<Column> rowColumns, int depth) {
    int bits = BucketedRows.bucketBitsFor(context);

    this.pool = context.pool();
    this.rowsPerTable = Math.min(ROWS_PER_TABLE, context.pool().capacity() / POOL_BYTES_PER_ROW);
    this.buckets = new KeyBuckets(bits, depth);
    this.entries = new BucketedRows(context, entryColumns, bits);
    this.rows = new BucketedRows(context, rowColumns, bits);
  }

  /** Reserves the memory that a table needs. Returns false if it should overflow instead. */
  static boolean reserve(MemoryReservation memory, int entries, long needed, int depth) {
    if (needed <= GroupIdHashTable.LARGEST_BYTES && memory.tryResize(needed)) {
      return true;
    }
    boolean stays =
        entries < 2 || (entries < FEWEST_ENTRIES && needed < SMALL_BYTES) || depth == MAX_DEPTH;
    if (stays) {
      memory.resize(needed);
    }
    return stays;
  }

  /** Whether a table is small or well filled, so that the next bucket should reuse its arrays. */
  static boolean isWorthClearing(int entries, long bytes) {
    return bytes <= ALWAYS_KEPT_BYTES + KEPT_BYTES_PER_ENTRY * entries;
  }

  /** The entries and rows so far. */
  long added() {
    return added;
  }

  void addEntries(Batch batch, Batch keys) {
    added += batch.rows();
    int[] ofRows = buckets.of(keys);
    int from = 0;
    // Keys refer to the table's strings, so a batch of them may expand a great deal.
    for (BatchSplitter slices = BatchSplitter.of(batch); slices.hasNext(); ) {
      Batch slice = slices.next();
      entries.add(slice, Arrays.copyOfRange(ofRows, from, from + slice.rows()));
      from += slice.rows();
    }
  }

  void addRows(Batch batch, Batch keys) {
    added += batch.rows();
    rows.add(batch, buckets.of(keys));
  }

  /**
   * Estimates the distinct keys of the rows from one bucket, which has all the rows of its keys. If
   * those do not fit in memory, it takes all rows to differ.
   */
  long estimateKeys(List<Column> keys) {
    rows.flush();
    GroupIdHashTable sample = new GroupIdHashTable(ColumnPositions.types(keys));
    try (BatchOperator bucket = rows.read(0, 1);
        MemoryReservation memory = new MemoryReservation(pool)) {
      int[] positions = bucket.positionsOf(keys);
      bucket.allowReuse();
      for (Batch batch = bucket.next(); batch != null; batch = bucket.next()) {
        if (!reserve(memory, sample.size(), sample.bytesWith(batch.rows()), 0)) {
          return added;
        }
        sample.insert(batch.project(positions));
      }
    }
    return (sample.size() + 1L) * rows.buckets();
  }

  /** Hands over the next few buckets. Returns false if none was left. */
  boolean passNext(Consumer<Batch> entryConsumer, Consumer<Batch> rowConsumer) {
    return pass(readNext(entryConsumer), rowConsumer);
  }

  /** Hands over the entries of the next few buckets, and returns their rows. Null at the end. */
  @Nullable BatchOperator readNext(Consumer<Batch> entryConsumer) {
    long mostRows = Math.min(rowsPerTable, added / FEWEST_TABLES);
    entries.flush();
    rows.flush();
    int from = nextBucket;
    long count = 0;
    for (; nextBucket < rows.buckets(); nextBucket++) {
      long more = entries.rows(nextBucket, nextBucket + 1) + rows.rows(nextBucket, nextBucket + 1);
      if (count > 0 && count + more > mostRows) {
        break;
      }
      count += more;
    }
    pass(entries.read(from, nextBucket), entryConsumer);
    return count == 0 ? null : rows.read(from, nextBucket);
  }

  private static boolean pass(@Nullable BatchOperator batches, Consumer<Batch> consumer) {
    if (batches != null) {
      batches.forEachLent(consumer);
    }
    return batches != null;
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(entries, rows));
  }
}
