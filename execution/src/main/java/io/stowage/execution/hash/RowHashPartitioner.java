package io.stowage.execution.hash;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.route.RowsByPartition;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.columns.vector.BatchSplitter;
import io.stowage.columns.vector.NumericVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.model.type.DataType;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hash-partitions rows into {@link #PARTS} parts, so that equal keys land in the same part, and
 * passes each part's rows to a receiver one block at a time.
 */
public final class RowHashPartitioner {
  public static final int PARTS = 32;

  /**
   * The unfinished blocks of all parts together take at most one in this many bytes of the memory
   * pool.
   */
  private static final int POOL_SHARE = 16;

  private static final long LARGEST_BLOCK_BYTES = 128 << 10;
  private static final int BLOCK_ROWS = Batch.TARGET_ROWS / 2;

  /** However small the pool is, a block has room for a part of one batch. */
  private static final long SMALLEST_BLOCK_BYTES = Batch.TARGET_BYTES / PARTS;

  private final List<DataType> types;
  private final int[] keys;
  private final int salt;
  private final long blockBytes;
  private final ObjIntConsumer<Batch> receiver;
  private final @Nullable BatchBuilder[] blocks = new BatchBuilder[PARTS];

  /**
   * The row capacity of each block. It is estimated, from the batch that started the block, to use
   * half of the block's bytes.
   */
  private final int[] capacities = new int[PARTS];

  /**
   * Different salts give independent partitionings, so a part can be split again with another salt.
   */
  public RowHashPartitioner(
      List<DataType> types, int[] keys, int salt, long blockBytes, ObjIntConsumer<Batch> receiver) {
    this.types = types;
    this.keys = keys;
    this.salt = salt;
    this.blockBytes = blockBytes;
    this.receiver = receiver;
  }

  public static long blockBytes(MemoryPool pool) {
    return Math.min(pool.capacity() / POOL_SHARE / PARTS, LARGEST_BLOCK_BYTES);
  }

  /** The memory that a batch's rows take once they have been copied into blocks. */
  public static long bytesOf(Batch batch) {
    long bytes = 1;
    for (Vector column : batch.columns()) {
      bytes +=
          (long) Long.BYTES
                  * column.size()
                  * (column instanceof NumericVector numbers ? numbers.wordsBound() : 1)
              + (column instanceof TextVector text ? text.totalLength() : 0);
    }
    return bytes;
  }

  public void add(Batch batch) {
    BatchSplitter.of(batch).forEachRemaining(this::distribute);
  }

  private void distribute(Batch batch) {
    long rowBytes = Math.ceilDiv(bytesOf(batch), batch.rows());
    int fewestRows = Math.clamp(SMALLEST_BLOCK_BYTES / rowBytes, 1, Batch.TARGET_ROWS / PARTS);
    int capacity = Math.clamp(blockBytes / 2 / rowBytes, fewestRows, BLOCK_ROWS);
    RowsByPartition byPartition =
        RowsByPartition.of(partsOf(RowHashes.of(batch.project(keys))), PARTS);
    for (int part = 0; part < PARTS; part++) {
      for (int from = byPartition.start(part); from < byPartition.end(part); ) {
        from = append(part, capacity, batch, byPartition.rows(), from, byPartition.end(part));
      }
    }
  }

  /** Passes on the blocks that are not yet full. */
  public void flush() {
    for (int part = 0; part < PARTS; part++) {
      flush(part);
    }
  }

  private int[] partsOf(long[] hashes) {
    int[] parts = new int[hashes.length];
    for (int row = 0; row < parts.length; row++) {
      parts[row] = (int) HashMixer.mix(hashes[row] + salt) & (PARTS - 1);
    }
    return parts;
  }

  /** Appends as many rows as the part's block has room for, and returns where they end. */
  private int append(int part, int newCapacity, Batch batch, int[] rows, int from, int to) {
    BatchBuilder block = blocks[part];
    if (block == null) {
      block = new BatchBuilder(types, newCapacity);
      blocks[part] = block;
      capacities[part] = newCapacity;
    }
    int capacity = capacities[part];
    int end = Math.min(to, from + capacity - block.rows());
    block.appendRows(batch, rows, from, end);
    if (block.rows() == capacity || block.retainedBytes() > blockBytes) {
      flush(part);
    }
    return end;
  }

  private void flush(int part) {
    BatchBuilder block = blocks[part];
    blocks[part] = null;
    if (block != null) {
      // A block that is not full has room that its receiver has not counted on.
      receiver.accept(
          block.rows() == capacities[part] ? block.build() : block.build().compact(), part);
    }
  }
}
