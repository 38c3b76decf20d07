package io.stowage.storage.disk;

import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.BitSet;

/** A file of zeros behind a page cache. Each read that misses the cache costs a seek. */
final class SimulatedHardDiskFile extends FileChannel {
  static final int PAGE_BYTES = 4096;

  private final BitSet cached = new BitSet();
  private int seeks;

  synchronized int seeks() {
    return seeks;
  }

  synchronized void emptyTheCache() {
    cached.clear();
  }

  @Override
  public synchronized int read(ByteBuffer target, long position) {
    int bytes = target.remaining();
    int first = (int) (position / PAGE_BYTES);
    int end = (int) Math.ceilDiv(position + bytes, PAGE_BYTES);
    if (cached.nextClearBit(first) < end) {
      seeks++;
      cached.set(first, end);
      seek(Duration.ofMillis(1).plusNanos(3L * bytes));
    }
    target.position(target.limit());
    return bytes;
  }

  private static void seek(Duration time) {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public int read(ByteBuffer target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long read(ByteBuffer[] targets, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int write(ByteBuffer source) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long write(ByteBuffer[] sources, int offset, int length) {
    throw new UnsupportedOperationException();
  }

  @Override
  public int write(ByteBuffer source, long position) {
    int bytes = source.remaining();
    source.position(source.limit());
    return bytes;
  }

  @Override
  protected void implCloseChannel() {}

  @Override
  public long position() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileChannel position(long position) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long size() {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileChannel truncate(long size) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void force(boolean metaData) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferTo(long position, long count, WritableByteChannel target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long position, long count) {
    throw new UnsupportedOperationException();
  }

  @Override
  public MappedByteBuffer map(MapMode mode, long position, long size) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileLock lock(long position, long size, boolean shared) {
    throw new UnsupportedOperationException();
  }

  @Override
  public FileLock tryLock(long position, long size, boolean shared) {
    throw new UnsupportedOperationException();
  }
}
