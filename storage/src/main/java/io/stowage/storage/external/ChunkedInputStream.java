package io.stowage.storage.external;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A stream that makes its bytes from those of another, some at a time. */
abstract class ChunkedInputStream extends InputStream {
  final InputStream bytes;
  private ByteBuffer chunk = ByteBuffer.allocate(0);

  ChunkedInputStream(InputStream bytes) {
    this.bytes = bytes;
  }

  /** Any number of bytes, or null at the end. */
  abstract byte @Nullable [] nextChunk() throws IOException;

  @Override
  public int read() throws IOException {
    return fill() ? chunk.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(into, offset, count);
    return count;
  }

  private boolean fill() throws IOException {
    while (!chunk.hasRemaining()) {
      byte[] next = nextChunk();
      if (next == null) {
        return false;
      }
      chunk = ByteBuffer.wrap(next);
    }
    return true;
  }

  @Override
  public void close() throws IOException {
    bytes.close();
  }
}
