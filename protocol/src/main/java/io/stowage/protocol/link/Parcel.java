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

  /** The bytes of a file from {@code offset} on. */
  public record Part(DataFile file, long offset, ByteBuffer bytes) {
    public boolean isLast() {
      return offset + bytes.remaining() >= file.size();
    }
  }
}
