package io.stowage.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A file that is gone when it is closed or the process ends. Reads that follow on from each other
 * are read ahead without being announced. One thread appends, and any may read or close.
 */
public final class TempFile implements Closeable {
  private static final int WINDOW_BYTES = DiskScheduler.LARGEST_REQUEST_BYTES;

  private final BitSet announcedWindows = new BitSet();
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
        disk.pace()
            .timeWrite(bytes.remaining(), () -> channel.write(bytes, end - bytes.remaining()));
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
    var _ = readAndTellIfSlow(position, target);
  }

  /**
   * Likewise, for a file of which hundreds of readers each take small pieces, while neighbours read
   * neighbouring pieces at about the same time. The first read in each window brings all of that
   * into the page cache. A later wave of readers may find it gone, and then has it fetched again.
   */
  public void readNearOthers(long position, ByteBuffer target) throws IOException {
    int first = (int) (position / WINDOW_BYTES);
    int end = (int) Math.ceilDiv(position + target.remaining(), WINDOW_BYTES);
    announce(first, end);
    if (readAndTellIfSlow(position, target)) {
      synchronized (announcedWindows) {
        announcedWindows.clear(first, end);
      }
    }
  }

  private void announce(int firstWindow, int endWindow) {
    synchronized (announcedWindows) {
      for (int window = firstWindow; window < endWindow; window++) {
        if (!announcedWindows.get(window)) {
          announcedWindows.set(window);
          long start = (long) window * WINDOW_BYTES;
          willRead(List.of(new ByteRange(start, Math.min(WINDOW_BYTES, size - start))));
        }
      }
    }
  }

  private boolean readAndTellIfSlow(long position, ByteBuffer target) throws IOException {
    if (position == lastReadEnd && !reader.expects(position)) {
      reader.willRead(List.of(new ByteRange(position, size - position)));
    }
    lastReadEnd = position + target.remaining();
    try {
      return reader.read(position, target);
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
