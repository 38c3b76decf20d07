package io.stowage.storage.external;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/**
 * Decompresses gzip, and requires that its members cover the input to the last byte. The JDK's
 * reader takes a member whose header is damaged for the end, and so drops all later rows.
 */
final class StrictGzipInputStream extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;

  /** The magic number and the only method of compression, as a little-endian number. */
  private static final int START = 0x088B1F;

  private static final int HEADER_CHECKSUM = 2;
  private static final int EXTRA_FIELD = 4;
  private static final int NAME = 8;
  private static final int COMMENT = 16;
  private static final int RESERVED_FLAGS = 0xE0;

  private final InputStream stored;
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
  private final Inflater inflater = new Inflater(true);
  private final CRC32 checksum = new CRC32();
  private boolean inMember;

  StrictGzipInputStream(InputStream stored) {
    this.stored = stored;
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    int count = 0;
    while (count == 0 && length > 0) {
      RowSizeAndCancellationGuard.checkCancelled();
      if (inMember && inflater.finished()) {
        readTrailer();
      } else if (inMember) {
        count = inflate(into, offset, length);
      } else if (fill()) {
        readHeader();
      } else {
        return -1;
      }
    }
    return count;
  }

  private int inflate(byte[] into, int offset, int length) throws IOException {
    requireMore();
    inflater.setInput(buffer);
    try {
      int count = inflater.inflate(into, offset, length);
      checksum.update(into, offset, count);
      return count;
    } catch (DataFormatException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void readHeader() throws IOException {
    int start = number(3);
    int flags = number(1);
    if (start != START || (flags & RESERVED_FLAGS) != 0) {
      throw new IOException("it has bytes that are not the start of a gzip member");
    }
    // The time, the level of compression and the operating system.
    skipBytes(6);
    skipBytes((flags & EXTRA_FIELD) == 0 ? 0 : number(2));
    for (int text : new int[] {NAME, COMMENT}) {
      while ((flags & text) != 0 && number(1) != 0) {
        // It ends with a zero.
      }
    }
    skipBytes((flags & HEADER_CHECKSUM) == 0 ? 0 : 2);
    inflater.reset();
    checksum.reset();
    inMember = true;
  }

  private void readTrailer() throws IOException {
    if (number(4) != (int) checksum.getValue() || number(4) != (int) inflater.getBytesWritten()) {
      throw new IOException("a gzip member fails its checksum");
    }
    inMember = false;
  }

  private void skipBytes(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      var _ = number(1);
    }
  }

  private int number(int bytes) throws IOException {
    int number = 0;
    for (int i = 0; i < bytes; i++) {
      requireMore();
      number |= (buffer.get() & 0xFF) << (Byte.SIZE * i);
    }
    return number;
  }

  private void requireMore() throws IOException {
    if (!fill()) {
      throw new IOException("it ends within a gzip member");
    }
  }

  private boolean fill() throws IOException {
    if (!buffer.hasRemaining()) {
      buffer.clear().limit(stored.readNBytes(buffer.array(), 0, BUFFER_BYTES));
    }
    return buffer.hasRemaining();
  }

  @Override
  public void close() throws IOException {
    inflater.end();
    stored.close();
  }
}
