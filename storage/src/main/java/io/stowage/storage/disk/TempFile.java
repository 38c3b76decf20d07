package io.stowage.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A file that is gone when it is closed or the process ends. Reads that follow on from each other
 * are read ahead without being announced. One thread appends, and any may read or close.
 */
public final class TempFile implements Closeable {
  private final FileChannel channel;
  private final Disk disk;
  private final ReadAheadFile reader;
  private final AtomicLong counted = new AtomicLong();
  private volatile long size;
  private volatile long lastReadEnd;

  TempFile(FileChannel channel, Disk disk) {
    this.channel = channel;
    this.disk = disk;
    this.reader = new ReadAheadFile(channel, disk);
  }

  /** Appends what remains of {@code bytes}, and returns their position. */
  public long append(ByteBuffer bytes) throws IOException {
    long start = size;
    long end = start + bytes.remaining();
    try {
      while (bytes.hasRemaining()) {
        channel.write(bytes, end - bytes.remaining());
      }
    } catch (IOException e) {
      disk.suspect();
      throw e;
    }
    size = end;
    counted.addAndGet(end - start);
    disk.addTempBytes(end - start);
    if (!channel.isOpen()) {
      uncount();
    }
    return start;
  }

  /** As {@link ReadAheadFile#willRead}. */
  public void willRead(List<ByteRange> ranges) {
    reader.willRead(ranges);
  }

  /** Fills what remains of {@code target} with the bytes from {@code position} on. */
  public void read(long position, ByteBuffer target) throws IOException {
    if (position == lastReadEnd && !reader.expects(position)) {
      reader.willRead(List.of(new ByteRange(position, size - position)));
    }
    lastReadEnd = position + target.remaining();
    try {
      reader.read(position, target);
    } catch (IOException e) {
      disk.suspect();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    try {
      channel.close();
    } finally {
      uncount();
    }
  }

  private void uncount() {
    disk.addTempBytes(-counted.getAndSet(0));
  }
}
