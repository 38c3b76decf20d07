package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Splits rows over spill files by their leading columns, so that equal keys share a file. */
public final class HashPartitionedSpill implements CloseableResource {
  public static final int COUNT = RowHashPartitioner.PARTS;

  private final long blockBytes;
  private final MemoryReservation memory;
  private final List<SpillFile> files;
  private final RowHashPartitioner partitioner;

  /**
   * Empty partitions.
   *
   * @param depth how often the rows have been split before; each depth has a hash of its own
   */
  public HashPartitionedSpill(TaskContext context, List<Column> columns, int keyCount, int depth) {
    this(context, columns, IntStream.range(0, keyCount).toArray(), depth);
  }

  /** Likewise, by the columns at these positions. */
  public HashPartitionedSpill(TaskContext context, List<Column> columns, int[] keys, int depth) {
    this.blockBytes = RowHashPartitioner.blockBytes(context.pool());
    this.memory = context.reserve();
    this.files = Stream.generate(() -> new SpillFile(context, columns)).limit(COUNT).toList();
    this.partitioner =
        new RowHashPartitioner(
            ColumnPositions.types(columns),
            keys,
            depth,
            blockBytes,
            (block, part) -> files.get(part).append(block));
  }

  /** Splits all of an input, and closes it. */
  public static List<SpillFile> split(
      TaskContext context, BatchOperator input, int keyCount, int depth) {
    HashPartitionedSpill partitions =
        new HashPartitionedSpill(context, input.columns(), keyCount, depth);
    try (input) {
      for (Batch batch = input.next(); batch != null; batch = input.next()) {
        partitions.add(batch);
      }
    }
    return partitions.finish();
  }

  public void add(Batch batch) {
    memory.resize(COUNT * blockBytes);
    partitioner.add(batch);
  }

  /** Hands over all {@link #COUNT} files, the empty ones too. */
  public List<SpillFile> finish() {
    partitioner.flush();
    memory.close();
    return files;
  }

  @Override
  public void close() {
    memory.close();
    CloseableResource.closeAll(files);
  }
}
