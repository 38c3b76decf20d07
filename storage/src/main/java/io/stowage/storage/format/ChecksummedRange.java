package io.stowage.storage.format;

import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import java.util.zip.CRC32;

/** A range of a file's bytes with its CRC-32, which is the checksum that Parquet uses for pages. */
public record ChecksummedRange(long position, int length, int checksum) {
  public static int checksumOf(byte[] bytes, int from, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, from, length);
    return (int) checksum.getValue();
  }

  public long end() {
    return position + length;
  }

  void write(ByteSink out) {
    out.putVarint(position);
    out.putVarint(length);
    out.putInt(checksum);
  }

  static ChecksummedRange read(ByteSource in) {
    return new ChecksummedRange(in.takeVarint(), in.takeCount(), in.takeInt());
  }
}
