package io.stowage.protocol.link;

import io.stowage.model.table.DataFile;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Bytes of files on their way to another holder: several small files, or a stretch of a large one.
 *
 * @param transfer a random number that ties together the parcels of one sending, which go one at a
 *     time and in order
 */
public record Parcel(long transfer, List<Part> parts) {
  public Parcel {
    parts = List.copyOf(parts);
  }

  /**
   * A stretch of a file.
   *
   * @param bytes compressed if there are fewer than {@code length}
   */
  public record Part(DataFile file, long offset, int length, ByteBuffer bytes) {
    public boolean isCompressed() {
      return bytes.remaining() < length;
    }

    public boolean isLast() {
      return offset + length >= file.size();
    }
  }
}
