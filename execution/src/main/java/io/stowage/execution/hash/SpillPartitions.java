package io.stowage.execution.hash;

import io.stowage.columns.hash.RowHashes;
import io.stowage.columns.route.Split;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.BatchBuilder;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Splits rows over spill files by their leading columns, so that equal keys share a file. */
public final class SpillPartitions implements Resource {
  public static final int COUNT = 32;

  /** The rows on their way to all files together take this share of the pool, at most. */
  private static final int POOL_SHARE = 16;

  private static final long LARGEST_BLOCK_BYTES = 256 << 10;

  private final int[] keys;
  private final int depth;
  private final long blockBytes;
  private final Reservation memory;
  private final List<SpillFile> files;
  private final List<BatchBuilder> blocks;

  /**
   * Empty partitions.
   *
   * @param depth how often the rows have been split before; each depth has a hash of its own
   */
  public SpillPartitions(TaskContext context, List<Column> columns, int keyCount, int depth) {
    this.keys = IntStream.range(0, keyCount).toArray();
    this.depth = depth;
    this.blockBytes = Math.min(context.pool().capacity() / POOL_SHARE / COUNT, LARGEST_BLOCK_BYTES);
    this.memory = context.reserve();
    this.files = Stream.generate(() -> new SpillFile(context, columns)).limit(COUNT).toList();
    this.blocks =
        Stream.generate(() -> new BatchBuilder(Columns.types(columns), 0)).limit(COUNT).toList();
  }

  /** Splits all of an input, and closes it. */
  public static List<SpillFile> split(
      TaskContext context, Operator input, int keyCount, int depth) {
    SpillPartitions partitions = new SpillPartitions(context, input.columns(), keyCount, depth);
    try (input) {
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        partitions.add(batch);
      }
    }
    return partitions.finish();
  }

  public void add(Batch batch) {
    memory.resize(COUNT * blockBytes);
    long[] hashes = RowHashes.of(batch.project(keys));
    int[] partitionOfRow = new int[batch.rows()];
    Arrays.setAll(partitionOfRow, row -> (int) Mixing.mix(hashes[row] + depth) & (COUNT - 1));
    Split split = Split.of(partitionOfRow, COUNT);
    for (int p = 0; p < COUNT; p++) {
      BatchBuilder block = blocks.get(p);
      block.appendRows(batch, split.rows(), split.start(p), split.end(p));
      if (block.rows() >= Batch.TARGET_ROWS / 2
          || (block.rows() > 0 && block.retainedBytes() >= blockBytes)) {
        files.get(p).append(block.take());
      }
    }
  }

  /** Hands over all {@link #COUNT} files, the empty ones too. */
  public List<SpillFile> finish() {
    for (int p = 0; p < COUNT; p++) {
      files.get(p).append(blocks.get(p).take());
    }
    memory.close();
    return files;
  }

  @Override
  public void close() {
    memory.close();
    Resource.closeAll(files);
  }
}
