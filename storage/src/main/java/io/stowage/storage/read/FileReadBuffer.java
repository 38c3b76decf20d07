package io.stowage.storage.read;

import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.format.ChecksummedRange;
import io.stowage.storage.store.LocalFileReader;
import java.nio.ByteBuffer;

/** Buffers one range of a file, and reads another range when asked for bytes outside it. */
final class FileReadBuffer {
  private final LocalFileReader file;
  private final int readAhead;
  private byte[] bytes = new byte[0];
  private long start;
  private int length;

  FileReadBuffer(LocalFileReader file, int readAhead) {
    this.file = file;
    this.readAhead = readAhead;
  }

  /**
   * Returns the {@code count} bytes at {@code position}, which stay valid until the next call. If
   * they are not buffered, it also reads ahead, but not beyond {@code limit}.
   */
  ByteSource fetch(long position, int count, long limit) {
    if (position < start || position + count > start + length) {
      int wanted = Math.max(count, (int) Math.min(readAhead, limit - position));
      if (bytes.length < wanted + ByteSource.SLACK) {
        bytes = new byte[wanted + ByteSource.SLACK];
      }
      length = 0;
      file.read(position, ByteBuffer.wrap(bytes, 0, wanted));
      start = position;
      length = wanted;
    }
    return new ByteSource(bytes, (int) (position - start));
  }

  /** As {@link #fetch}, for bytes that must match their checksum. */
  ByteSource verified(ChecksummedRange range, long limit) {
    ByteSource source = fetch(range.position(), range.length(), limit);
    if (ChecksummedRange.checksumOf(bytes, source.position(), range.length()) != range.checksum()) {
      throw file.corrupt(
          "the %d bytes at %d fail their checksum".formatted(range.length(), range.position()));
    }
    return source;
  }

  long retainedBytes() {
    return bytes.length;
  }
}
