package io.stowage.protocol.link;

import io.stowage.model.table.DataFile;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One message in a transfer of files to another worker. It holds several small files, or a part of
 * a large one.
 *
 * @param transfer a random number that identifies the transfer. Its chunks are sent one at a time
 *     and in order.
 */
public record FileTransferChunk(long transfer, List<Part> parts) {
  public FileTransferChunk {
    parts = List.copyOf(parts);
  }

  /**
   * A contiguous part of one file.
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
