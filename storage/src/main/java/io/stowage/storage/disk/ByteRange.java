package io.stowage.storage.disk;

/** Consecutive bytes of a file. */
public record ByteRange(long position, long length) {
  public long end() {
    return position + length;
  }
}
