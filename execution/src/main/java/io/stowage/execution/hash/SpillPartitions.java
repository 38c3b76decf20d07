package io.stowage.execution.hash;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Columns;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Splits rows over spill files by their leading columns, so that equal keys share a file. */
public final class SpillPartitions implements Resource {
  public static final int COUNT = Scatter.PARTS;

  private final long blockBytes;
  private final Reservation memory;
  private final List<SpillFile> files;
  private final Scatter scatter;

  /**
   * Empty partitions.
   *
   * @param depth how often the rows have been split before; each depth has a hash of its own
   */
  public SpillPartitions(TaskContext context, List<Column> columns, int keyCount, int depth) {
    this(context, columns, IntStream.range(0, keyCount).toArray(), depth);
  }

  /** Likewise, by the columns at these positions. */
  public SpillPartitions(TaskContext context, List<Column> columns, int[] keys, int depth) {
    this.blockBytes = Scatter.blockBytes(context.pool());
    this.memory = context.reserve();
    this.files = Stream.generate(() -> new SpillFile(context, columns)).limit(COUNT).toList();
    this.scatter =
        new Scatter(
            Columns.types(columns),
            keys,
            depth,
            blockBytes,
            (block, part) -> files.get(part).append(block));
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
    scatter.add(batch);
  }

  /** Hands over all {@link #COUNT} files, the empty ones too. */
  public List<SpillFile> finish() {
    scatter.flush();
    memory.close();
    return files;
  }

  @Override
  public void close() {
    memory.close();
    Resource.closeAll(files);
  }
}
