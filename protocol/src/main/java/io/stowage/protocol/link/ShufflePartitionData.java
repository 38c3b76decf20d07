package io.stowage.protocol.link;

import io.stowage.model.type.DataSize;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The size of one shuffle partition, and its first blocks.
 *
 * @param measure the size of all its rows
 * @param sizes the sizes of all its blocks as their holder keeps them. They may travel in another
 *     form.
 * @param blocks the first of those blocks. Each buffer covers its whole backing array.
 * @param spilledBytes what the holder has written to disk for the attempt, and no task has reported
 */
public record ShufflePartitionData(
    DataSize measure, List<Integer> sizes, List<ByteBuffer> blocks, long spilledBytes) {
  public ShufflePartitionData {
    sizes = List.copyOf(sizes);
    blocks = List.copyOf(blocks);
  }

  public ShufflePartitionData(DataSize measure, List<Integer> sizes, List<ByteBuffer> blocks) {
    this(measure, sizes, blocks, 0);
  }

  /** The size of all its blocks together. */
  public long encodedBytes() {
    long bytes = 0;
    for (int size : sizes) {
      bytes += size;
    }
    return bytes;
  }
}
