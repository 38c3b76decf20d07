package io.stowage.storage.objectstore;

import io.stowage.model.external.StoredObject;
import java.io.InputStream;

/** Reads one version of a file. Several threads may read at once. */
public interface ObjectReader extends AutoCloseable {
  StoredObject object();

  /** Exactly these bytes. It throws if the file is no longer the version that was opened. */
  byte[] read(long offset, int length);

  /** The bytes from {@code from} up to {@code to}, fetched as they are needed. */
  default InputStream stream(long from, long to) {
    return new ObjectRangeInputStream(this, from, to);
  }

  @Override
  void close();
}
