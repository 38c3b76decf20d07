package io.stowage.storage.objectstore;

import java.nio.ByteBuffer;

/** A file that is being written, and that nobody else can see. For one thread. */
public interface PendingObject extends AutoCloseable {
  void write(ByteBuffer bytes);

  /** Makes the bytes durable, and returns the token that {@link ObjectStore#publish} takes. */
  String finish();

  /** Discards the file unless it was finished. */
  @Override
  void close();
}
