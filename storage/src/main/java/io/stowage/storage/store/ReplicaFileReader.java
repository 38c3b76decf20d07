package io.stowage.storage.store;

import io.stowage.storage.disk.ByteRange;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Reads a stored file in chunks, to send it to another worker. If it is read from its start, the
 * last chunk is returned only if the whole file's checksum is right.
 */
public final class ReplicaFileReader implements AutoCloseable {
  private final LocalFileReader source;
  private final CRC32C checksum = new CRC32C();
  private final boolean readsAll;
  private long position;

  ReplicaFileReader(LocalFileReader source, long start) {
    this.position = start;
    this.readsAll = start == 0;
    this.source = source;
    source.willRead(List.of(new ByteRange(start, source.file().size() - start)));
  }

  public boolean hasNext() {
    return position < source.file().size();
  }

  /** The next bytes, at most {@code limit}, in a buffer that the caller may keep. */
  public ByteBuffer next(int limit) {
    ByteBuffer chunk = ByteBuffer.allocate((int) Math.min(limit, source.file().size() - position));
    source.read(position, chunk);
    position += chunk.capacity();
    checksum.update(chunk.array());
    if (readsAll && !hasNext() && (int) checksum.getValue() != source.file().checksum()) {
      throw source.corrupt("its checksum does not match");
    }
    return chunk.flip();
  }

  @Override
  public void close() {
    source.close();
  }
}
