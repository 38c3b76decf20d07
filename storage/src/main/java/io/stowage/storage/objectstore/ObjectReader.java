package io.stowage.storage.objectstore;

import io.stowage.model.external.StoredObject;
import java.io.InputStream;
import java.util.List;

/** Reads one version of a file. Several threads may read at once. */
public interface ObjectReader extends AutoCloseable {
  StoredObject object();

  /** Exactly these bytes. It throws if the file is no longer the version that was opened. */
  byte[] read(long offset, int length);

  /** The bytes from {@code from} up to {@code to}. */
  record ByteRange(long from, long to) {}

  /**
   * Says what will be read from now on, so that it can be fetched ahead and in few requests. The
   * groups are read one after another, and the ranges of a group side by side, each from its start
   * to its end. Other bytes can still be read.
   */
  default void expect(List<List<ByteRange>> groups) {}

  /** The bytes from {@code from} up to {@code to}, fetched as they are needed. */
  default InputStream stream(long from, long to) {
    return new ObjectRangeInputStream(this, from, to);
  }

  @Override
  void close();
}
