package io.stowage.worker.output;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.protocol.link.ShuffleReadSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The materialized output of one task, in the order in which it was produced. Batches stay in
 * memory as they are until the budget first refuses, and all later ones are encoded as blocks. Only
 * its task appends; afterwards any thread may read.
 */
public final class TaskOutputBuffer implements CloseableResource {

  /**
   * A result is sent to a client in pages, which are consecutive batches of about this size in all.
   */
  private static final long PAGE_BYTES = 1 << 18;

  private final List<DataType> types;
  private final TaskOutputMemoryBudget space;
  private final BlockCodec codec;
  private final List<Batch> resident = new ArrayList<>();
  private final SpillableBlockStore overflow;
  private final Map<ShuffleReadSpec, CompletableFuture<PartitionedTaskOutput>> partitionings =
      new HashMap<>();
  private final List<Integer> pageStarts = new ArrayList<>();
  private long roomInPage;
  private DataSize measure = DataSize.ZERO;
  private long residentBytes;
  private boolean closed;

  public TaskOutputBuffer(List<DataType> types, TaskOutputMemoryBudget space) {
    this.types = List.copyOf(types);
    this.space = space;
    this.codec = new BlockCodec(types);
    this.overflow = new SpillableBlockStore(space);
  }

  public List<DataType> types() {
    return types;
  }

  /** Keeps the rows in batches that each fit a message, whatever their texts. */
  public void append(Batch batch) {
    BatchSplitter.of(batch).forEachRemaining(this::keep);
  }

  private void keep(Batch batch) {
    int rows = batch.rows();
    DataSize weight = batch.measure(types);
    // A NULL weighs nothing, but a client is still sent its length.
    paginate(weight.bytes() + (long) Integer.BYTES * rows * types.size());
    measure = measure.plus(weight);
    if (overflow.count() > 0 || !tryKeep(batch.compact())) {
      overflow.append(codec.encode(batch));
    }
  }

  DataSize measure() {
    return measure;
  }

  private synchronized void paginate(long weight) {
    if (roomInPage <= 0) {
      pageStarts.add(resident.size() + overflow.count());
      roomInPage = PAGE_BYTES;
    }
    roomInPage -= weight;
  }

  private synchronized boolean tryKeep(Batch batch) {
    long bytes = batch.retainedBytes();
    if (closed || !space.tryTake(residentBytes, bytes)) {
      return false;
    }
    resident.add(batch);
    residentBytes += bytes;
    return true;
  }

  /**
   * The number of batches. It fails if the output has been released, so that a reader never
   * mistakes it for a shorter one.
   */
  public synchronized int batches() {
    if (closed) {
      throw SpillableBlockStore.released();
    }
    return resident.size() + overflow.count();
  }

  public synchronized int pages() {
    return pageStarts.size();
  }

  public List<Batch> page(int number) {
    int from;
    int to;
    synchronized (this) {
      int end = batches();
      from = pageStarts.get(number);
      to = number + 1 < pages() ? pageStarts.get(number + 1) : end;
    }
    return IntStream.range(from, to).mapToObj(this::batch).toList();
  }

  public Batch batch(int number) {
    int block;
    synchronized (this) {
      block = number - resident.size();
      if (block < 0) {
        return resident.get(number);
      }
    }
    return codec.decode(overflow.read(block));
  }

  /**
   * Returns the output split into shuffle partitions. The first request for a given partitioning
   * computes it on {@code executor}, and later ones share the result.
   */
  public synchronized CompletableFuture<PartitionedTaskOutput> partitioned(
      ShuffleReadSpec readSpec, PartitioningExecutor executor) {
    CompletableFuture<PartitionedTaskOutput> known = partitionings.get(readSpec);
    if (known == null || known.isCompletedExceptionally()) {
      if (closed) {
        throw SpillableBlockStore.released();
      }
      known =
          executor.run(
              checkpoint -> TaskOutputPartitioner.partition(this, readSpec, space, checkpoint));
      partitionings.put(readSpec, known);
    }
    return known;
  }

  @Override
  public synchronized void close() {
    closed = true;
    space.adjust(-residentBytes);
    residentBytes = 0;
    resident.clear();
    for (CompletableFuture<PartitionedTaskOutput> partitioned : partitionings.values()) {
      var _ = partitioned.thenAccept(PartitionedTaskOutput::close);
    }
    partitionings.clear();
    overflow.close();
  }
}
