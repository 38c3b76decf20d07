package io.stowage.worker.exchange;

import io.stowage.columns.row.RowPacker;
import io.stowage.columns.row.RowPage;
import io.stowage.columns.row.RowUnpacker;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.VectorArena;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.ShuffleReadSpec;
import io.stowage.worker.output.BlockRows;
import io.stowage.worker.output.BucketingPacker;
import io.stowage.worker.output.RowBuckets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of all senders side by side, one fine bucket after the other. The rows of a key
 * are all in one bucket, so an aggregate needs only a small table, and divides nothing itself.
 */
final class BucketedInput implements BucketCursor, CloseableResource {
  /** A table for fewer rows fits the cache anyway. */
  private static final int FEWEST_ROWS = 1 << 14;

  /** Neighbouring buckets are read as one until they have at least so many rows. */
  private static final int FEWEST_MERGED_ROWS = 1 << 13;

  /** With many pages they get up to so many, since each slice of a page has a fixed cost. */
  private static final int MOST_MERGED_ROWS = 3 << 13;

  private static final int ROWS_PER_SLICE = 256;

  /** With more senders, visiting their slices would cost more than dividing the rows again. */
  private static final int MOST_SENDERS = 1024;

  private final List<RowPage> pages = new ArrayList<>();
  private final MemoryReservation memory;
  private final long rows;

  private int step;
  private int end;

  /** The first bucket of those that are being read, the page, and the rows taken of it. */
  private int bucket;

  private int page;
  private int taken;

  /** For each page, the first and last bucket that has rows in it. */
  private int[] firstBuckets = new int[0];

  private int[] lastBuckets = new int[0];

  private BucketedInput(long rows, MemoryReservation memory) {
    this.memory = memory;
    this.rows = rows;
  }

  /** Empty unless the buckets separate these keys, and most rows are in memory and packed. */
  static Optional<BucketedInput> load(
      List<Column> columns,
      List<Column> keys,
      List<ReceivedShufflePartition> partitions,
      Supplier<ShuffleBlockStream> streams,
      TaskContext context) {
    DataSize size =
        partitions.stream()
            .map(it -> it.announced().measure())
            .reduce(DataSize.ZERO, DataSize::plus);
    if (size.rows() < FEWEST_ROWS || !isMostlyPacked(partitions)) {
      return Optional.empty();
    }
    ShufflePartitionRequest request = partitions.getFirst().request();
    Optional<ShuffleReadSpec.Route> route =
        request.arrangement().route().filter(it -> separates(it, keys));
    if (route.isEmpty()) {
      return Optional.empty();
    }
    BucketedInput input = new BucketedInput(size.rows(), context.reserve());
    boolean loaded = false;
    try (ShuffleBlockStream blocks = streams.get()) {
      loaded =
          input.fill(
              blocks,
              RowBuckets.byPosition(route.get(), columns),
              request.partition(),
              ColumnPositions.types(columns));
    } finally {
      if (!loaded) {
        input.close();
      }
    }
    return loaded ? Optional.of(input) : Optional.empty();
  }

  private static boolean isMostlyPacked(List<ReceivedShufflePartition> partitions) {
    return partitions.size() <= MOST_SENDERS
        && partitions.stream().allMatch(it -> it.arrived() == it.blocks())
        && partitions.stream()
                .mapToLong(it -> 2 * it.packedBytes() - it.announced().encodedBytes())
                .sum()
            > 0;
  }

  /** A sender lists all of its buckets for a single partition, whatever keys they go by. */
  private static boolean separates(ShuffleReadSpec.Route route, List<Column> keys) {
    return route.cuts().partitions() > 1
        && route.cuts().isEvenHash()
        && route.nullKeyPartition().isEmpty()
        && route.keys().stream().flatMap(Expr::columns).allMatch(keys::contains);
  }

  /** The first finely divided block sets the buckets. Blocks with others are packed again. */
  private boolean fill(
      ShuffleBlockStream blocks, ShuffleReadSpec.Route route, int partition, List<DataType> types) {
    int partitions = route.cuts().partitions();
    int buckets = 0;
    List<Batch> others = new ArrayList<>();
    RowUnpacker unpacker = new RowUnpacker(types);
    long otherRows = 0;
    for (BlockRows block = blocks.next(); block != null; block = blocks.next()) {
      long bytes;
      if (block instanceof BlockRows.Packed(List<RowPage> own, int count)
          && (buckets == 0 ? count > partitions && count % partitions == 0 : count == buckets)) {
        buckets = count;
        pages.addAll(own);
        bytes = blocks.isLastLocal() ? 0 : own.stream().mapToLong(RowPage::retainedBytes).sum();
      } else {
        others.add(block.toBatch(unpacker, VectorArena.HEAP));
        block.close();
        otherRows += others.getLast().rows();
        bytes = others.getLast().retainedBytes();
      }
      if (otherRows > (buckets == 0 ? rows / 8 : rows / 2) || !memory.tryGrow(bytes)) {
        return false;
      }
    }
    int each = buckets / partitions;
    BucketingPacker packer =
        new BucketingPacker(
            types, Optional.of(new RowBuckets(route, each)), RowPacker.BUFFER_BYTES, pages::add);
    while (!others.isEmpty()) {
      packer.add(others.removeLast());
    }
    packer.flush();
    bucket = partition * each;
    end = bucket + each;
    firstBuckets = pages.stream().mapToInt(it -> bucketOf(it, 0)).toArray();
    lastBuckets = pages.stream().mapToInt(it -> bucketOf(it, it.rows() - 1)).toArray();
    long slices =
        IntStream.range(0, pages.size())
            .mapToLong(i -> lastBuckets[i] + 1L - firstBuckets[i])
            .sum();
    long merged = Math.clamp(ROWS_PER_SLICE * slices / each, FEWEST_MERGED_ROWS, MOST_MERGED_ROWS);
    step = Math.clamp(merged * each / rows, 1, each);
    if (pages.stream().mapToLong(it -> it.start(end) - it.start(bucket)).sum() != rows) {
      throw new IllegalStateException("a receiver was sent rows of another's buckets");
    }
    return true;
  }

  private int bucketOf(RowPage rowsOfPage, int row) {
    int low = bucket;
    for (int high = end - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (rowsOfPage.start(middle) <= row) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  @Override
  public long bucket() {
    return bucket;
  }

  @Override
  public long mostRows() {
    return largest((page, from) -> page.start(from + step) - page.start(from));
  }

  @Override
  public long mostBytes() {
    return largest((page, from) -> page.expandedBytes(page.start(from), page.start(from + step)));
  }

  private interface SliceSize {
    long of(RowPage page, int firstBucket);
  }

  private long largest(SliceSize size) {
    long[] totals = new long[Math.ceilDiv(end - bucket, step)];
    for (int p = 0; p < pages.size(); p++) {
      for (int merged = (firstBuckets[p] - bucket) / step;
          merged <= (lastBuckets[p] - bucket) / step;
          merged++) {
        totals[merged] += size.of(pages.get(p), bucket + merged * step);
      }
    }
    return Arrays.stream(totals).max().orElse(0);
  }

  @Nullable Batch next(RowUnpacker unpacker, VectorArena arena) {
    for (; bucket < end; bucket += step, page = 0) {
      for (; page < pages.size(); page++, taken = 0) {
        if (lastBuckets[page] < bucket || firstBuckets[page] >= bucket + step) {
          continue;
        }
        RowPage current = pages.get(page);
        int from = current.start(bucket) + taken;
        int to = current.start(bucket + step);
        int reached = from < to ? unpacker.fill(current, from, to) : to;
        taken += reached - from;
        if (reached < to || unpacker.isFull()) {
          break;
        }
      }
      if (unpacker.rows() > 0) {
        return unpacker.take(arena);
      }
    }
    close();
    return null;
  }

  @Override
  public void close() {
    pages.forEach(RowPage::close);
    pages.clear();
    memory.close();
  }
}
