package io.stowage.storage.objectstore;

import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Streams a range of a file in requests that grow, so that reading one line costs little and
 * reading on needs few round trips.
 */
final class ObjectRangeInputStream extends InputStream {
  private static final int FIRST_REQUEST_BYTES = 16 << 10;
  private static final int LARGEST_REQUEST_BYTES = 4 << 20;

  private final ObjectReader reader;
  private final long end;
  private long fetched;
  private int requestBytes = FIRST_REQUEST_BYTES;
  private ByteBuffer buffer = ByteBuffer.allocate(0);

  ObjectRangeInputStream(ObjectReader reader, long from, long to) {
    this.reader = reader;
    this.fetched = from;
    this.end = to;
  }

  @Override
  public int read() {
    return fill() ? buffer.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    if (!fill()) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(into, offset, count);
    return count;
  }

  private boolean fill() {
    if (!buffer.hasRemaining() && fetched < end) {
      buffer = ByteBuffer.wrap(reader.read(fetched, (int) Math.min(requestBytes, end - fetched)));
      fetched += buffer.remaining();
      requestBytes = Math.min(4 * requestBytes, LARGEST_REQUEST_BYTES);
    }
    return buffer.hasRemaining();
  }
}
