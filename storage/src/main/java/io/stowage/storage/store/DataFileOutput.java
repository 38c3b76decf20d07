package io.stowage.storage.store;

import java.nio.ByteBuffer;

/** Takes the bytes of one file. Closing it before {@link #complete} leaves nothing behind. */
public interface DataFileOutput extends AutoCloseable {
  void write(ByteBuffer bytes);

  long size();

  int checksum();

  void complete();

  @Override
  void close();
}
