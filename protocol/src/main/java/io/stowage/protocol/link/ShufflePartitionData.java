package io.stowage.protocol.link;

import io.stowage.model.type.DataSize;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The size of one shuffle partition, and its first blocks.
 *
 * @param measure the size of all its rows
 * @param sizes the encoded sizes of all its blocks
 * @param blocks the first of those blocks. Each buffer covers its whole backing array.
 */
public record ShufflePartitionData(DataSize measure, List<Integer> sizes, List<ByteBuffer> blocks) {
  public ShufflePartitionData {
    sizes = List.copyOf(sizes);
    blocks = List.copyOf(blocks);
  }

  public boolean isComplete() {
    return blocks.size() == sizes.size();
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
