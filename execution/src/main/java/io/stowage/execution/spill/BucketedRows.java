package io.stowage.execution.spill;

import io.stowage.columns.row.RowPacker;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BatchSizeLimiter;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps rows by bucket, to be read a few buckets at a time. They are packed into pages, and only
 * the pages for which memory is refused go to disk. Those are rewritten as one run that has each
 * bucket's rows together, so reading the buckets in order reads each run from front to back.
 *
 * <p>A bucket's rows come back in the order in which they were added, whatever was spilled.
 */
public final class BucketedRows implements CloseableResource {
  private static final int MOST_BUCKET_BITS = 8;
  private static final int FEWEST_BUCKET_BITS = 4;

  /** With less memory there are fewer buckets, so that a run's blocks do not become tiny. */
  private static final int POOL_BYTES_PER_BUCKET = 64 << 10;

  private static final int BUFFERS_PER_POOL = 32;

  /** Consecutive rows of the input, ordered by bucket. */
  private sealed interface Stretch {}

  private record Resident(RowPage page) implements Stretch {}

  /** The blocks of bucket {@code b} are those from {@code blocks[b]} up to the next element. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Spilled(int[] blocks) implements Stretch {}

  private final TaskContext context;
  private final List<Column> columns;
  private final MemoryReservation memory;
  private final SpillFile file;
  private final List<Stretch> stretches = new ArrayList<>();
  private final long[] rowCounts;
  private final VectorArena lender = VectorArena.reusing();
  private final RowUnpacker unpacker;
  private final long bufferBytes;
  private @Nullable RowPacker packer;
  private long residentBytes;
  private int announcedBlocks;

  /** Empty buckets, {@code 2^bucketBits} of them. */
  public BucketedRows(TaskContext context, List<Column> columns, int bucketBits) {
    this.context = context;
    this.columns = columns;
    this.memory = context.reserve();
    this.file = new SpillFile(context, columns);
    this.unpacker = new RowUnpacker(ColumnPositions.types(columns));
    this.rowCounts = new long[1 << bucketBits];
    this.bufferBytes =
        Math.min(RowPacker.BUFFER_BYTES, context.pool().capacity() / BUFFERS_PER_POOL);
    this.packer =
        new RowPacker(ColumnPositions.types(columns), bucketBits, bufferBytes, this::keep);
  }

  /** The bucket bits that suit a task's memory. They do not depend on what is free right now. */
  public static int bucketBitsFor(TaskContext context) {
    long affordable = context.pool().capacity() / POOL_BYTES_PER_BUCKET;
    return Math.clamp(
        Long.SIZE - 1L - Long.numberOfLeadingZeros(affordable),
        FEWEST_BUCKET_BITS,
        MOST_BUCKET_BITS);
  }

  /** Adds each row to the given bucket. The rows are copied. */
  public void add(Batch batch, int[] buckets) {
    RowPacker open = Objects.requireNonNull(packer);
    open.add(batch, buckets);
    memory.resize(residentBytes + open.bufferedBytes());
  }

  /** Makes all rows so far readable. More may be added afterwards. */
  public void flush() {
    Objects.requireNonNull(packer).flush();
    memory.resize(residentBytes);
  }

  public int buckets() {
    return rowCounts.length;
  }

  /** The readable rows of the buckets from {@code from} up to {@code to}. */
  public long rows(int from, int to) {
    return Arrays.stream(rowCounts, from, to).sum();
  }

  /** The end of the buckets from {@code from} on that together have at most this many rows. */
  public int endWithin(int from, long mostRows) {
    int end = from;
    for (long left = mostRows; end < rowCounts.length && rowCounts[end] <= left; end++) {
      left -= rowCounts[end];
    }
    return end;
  }

  /**
   * Reads the buckets from {@code from} up to {@code to}, one after the other. An earlier reader
   * must not be used again.
   */
  public BatchOperator read(int from, int to) {
    // The first bucket alone may be only a sample.
    if (to > 1 && announcedBlocks < file.batches()) {
      announcedBlocks = file.batches();
      for (Stretch stretch : stretches) {
        if (stretch instanceof Spilled(int[] blocks)) {
          file.willRead(blocks[from], blocks[buckets()]);
        }
      }
    }
    BatchOperator rows = new BatchSizeLimiter(new Reader(stretches, from, to));
    return file.batches() == 0 ? rows : new CoalesceBatchesOperator(rows);
  }

  private void keep(RowPage page) {
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      rowCounts[bucket] += page.start(bucket + 1) - page.start(bucket);
    }
    stretches.add(new Resident(page));
    residentBytes += page.retainedBytes();
    // It asks for more than it needs, to leave room for the tables of its buckets.
    while (residentBytes > 0 && !memory.tryResize(residentBytes * 4 / 3 + bufferBytes)) {
      spillNewestPages();
    }
  }

  /** Spills adjacent pages, up to half of the memory. A smaller share would make small blocks. */
  private void spillNewestPages() {
    int to = stretches.size();
    while (!(stretches.get(to - 1) instanceof Resident)) {
      to--;
    }
    int from = to;
    long bytes = 0;
    while (from > 0
        && bytes <= residentBytes / 2
        && stretches.get(from - 1) instanceof Resident(RowPage page)) {
      bytes += page.retainedBytes();
      from--;
    }
    List<Stretch> pages = stretches.subList(from, to);
    Spilled run = writeRun(pages);
    closePages(pages);
    pages.add(run);
    residentBytes -= bytes;
  }

  private Spilled writeRun(List<Stretch> pages) {
    int[] blocks = new int[buckets() + 1];
    blocks[0] = file.batches();
    Reader reader = new Reader(pages, 0, 0);
    reader.allowReuse();
    for (int bucket = 0; bucket < buckets(); bucket++) {
      reader.endBucket = bucket + 1;
      for (Batch batch = reader.next(); batch != null; batch = reader.next()) {
        BatchSplitter.of(batch).forEachRemaining(file::append);
      }
      blocks[bucket + 1] = file.batches();
    }
    return new Spilled(blocks);
  }

  private static void closePages(List<Stretch> some) {
    for (Stretch stretch : some) {
      if (stretch instanceof Resident(RowPage page)) {
        page.close();
      }
    }
    some.clear();
  }

  @Override
  public void close() {
    closePages(stretches);
    packer = null;
    residentBytes = 0;
    memory.close();
    file.close();
  }

  private final class Reader implements BatchOperator {
    private final List<Stretch> sources;

    private VectorArena arena = VectorArena.HEAP;
    private int endBucket;
    private int bucket;
    private int source;

    /** The rows or blocks that have been read of this bucket in this source. */
    private int done;

    Reader(List<Stretch> sources, int from, int to) {
      this.sources = sources;
      this.bucket = from;
      this.endBucket = to;
    }

    @Override
    public List<Column> columns() {
      return columns;
    }

    @Override
    public void allowReuse() {
      arena = lender;
    }

    @Override
    public @Nullable Batch next() {
      context.checkCancelled();
      arena.recycle();
      while (bucket < endBucket && !unpacker.isFull()) {
        if (source == sources.size()) {
          source = 0;
          bucket++;
        } else if (sources.get(source) instanceof Spilled(int[] blocks)) {
          if (blocks[bucket] + done == blocks[bucket + 1]) {
            nextSource();
          } else {
            return unpacker.rows() > 0
                ? unpacker.take(arena)
                : file.batch(blocks[bucket] + done++, arena);
          }
        } else {
          RowPage page = ((Resident) sources.get(source)).page();
          int start = page.start(bucket);
          int end = page.start(bucket + 1);
          done = unpacker.fill(page, start + done, end) - start;
          if (start + done == end) {
            nextSource();
          }
        }
      }
      return unpacker.rows() > 0 ? unpacker.take(arena) : null;
    }

    private void nextSource() {
      source++;
      done = 0;
    }

    @Override
    public void close() {
      endBucket = 0;
    }
  }
}
