package io.stowage.protocol.link;

import io.stowage.model.table.FileId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.OptionalInt;

/**
 * One message in a transfer of files to another worker. It holds several small files, or a part of
 * a large one. Several chunks may be in flight, and may arrive in any order.
 *
 * @param abandoned the streams that will not be continued
 */
public record FileTransferChunk(List<Part> parts, List<Long> abandoned) {
  public FileTransferChunk {
    parts = List.copyOf(parts);
    abandoned = List.copyOf(abandoned);
  }

  public FileTransferChunk(List<Part> parts) {
    this(parts, List.of());
  }

  /**
   * A contiguous part of one file, which may still be growing.
   *
   * @param stream a random number that all parts of one sending of the file share
   * @param acknowledged whether the receiver has confirmed an earlier part, and so must know the
   *     stream
   * @param bytes compressed if there are fewer than {@code length}
   * @param checksum that of the whole file, in its last part only
   */
  public record Part(
      FileId file,
      long stream,
      boolean acknowledged,
      long offset,
      int length,
      ByteBuffer bytes,
      OptionalInt checksum) {
    public boolean isCompressed() {
      return bytes.remaining() < length;
    }

    public boolean isLast() {
      return checksum.isPresent();
    }

    public long end() {
      return offset + length;
    }
  }
}
