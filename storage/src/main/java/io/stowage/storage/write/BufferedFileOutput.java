package io.stowage.storage.write;

import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.format.ChecksummedRange;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Buffers appends to a file, so that the writes have a reasonable size however small or large the
 * parts are.
 */
final class BufferedFileOutput {
  /** Linux caches a large aligned write in one piece, from which it reads a fifth faster. */
  private static final int WRITE_BYTES = 1 << 19;

  private final Consumer<ByteBuffer> file;
  private final ByteSink buffer;
  private long position;

  /** Files may share a {@code buffer} if each is flushed before the next is written to. */
  BufferedFileOutput(Consumer<ByteBuffer> file, ByteSink buffer) {
    this.file = file;
    this.buffer = buffer;
  }

  long position() {
    return position;
  }

  /** Makes room at once for this many more bytes, or for a whole write. */
  void expect(long bytes) {
    buffer.truncate(buffer.claim((int) Math.min(bytes, WRITE_BYTES - buffer.size())));
  }

  void write(byte[] bytes) {
    for (int from = 0; from < bytes.length; ) {
      int length = (int) Math.min(bytes.length - from, WRITE_BYTES - position % WRITE_BYTES);
      buffer.put(bytes, from, length);
      from += length;
      position += length;
      if (position % WRITE_BYTES == 0) {
        flush();
      }
    }
  }

  /** Writes bytes, and returns where they lie. */
  ChecksummedRange writeChecksummed(byte[] bytes) {
    write(bytes);
    return new ChecksummedRange(
        position - bytes.length, bytes.length, ChecksummedRange.checksumOf(bytes, 0, bytes.length));
  }

  void flush() {
    int length = buffer.size();
    buffer.truncate(0);
    if (length > 0) {
      file.accept(ByteBuffer.wrap(buffer.array(), 0, length));
    }
  }
}
