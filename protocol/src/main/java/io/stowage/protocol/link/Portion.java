package io.stowage.protocol.link;

import io.stowage.model.type.Measure;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What a lane holds.
 *
 * @param measure of all its rows
 * @param sizes of all its blocks
 * @param blocks the first of those blocks, each the whole of its array
 */
public record Portion(Measure measure, List<Integer> sizes, List<ByteBuffer> blocks) {
  public Portion {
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
