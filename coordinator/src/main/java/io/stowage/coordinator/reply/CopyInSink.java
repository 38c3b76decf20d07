package io.stowage.coordinator.reply;

import java.nio.ByteBuffer;

/**
 * Receives the input of a COPY FROM, in messages that may end anywhere. Nothing is loaded before
 * all of it has arrived.
 */
public interface CopyInSink extends AutoCloseable {
  /** Takes all that remains of the buffer. */
  void write(ByteBuffer bytes);

  /** Runs the job, and returns once its rows are published. */
  CommandTag finish();

  /** Frees the input. Before {@link #finish}, it leaves the table as it was. */
  @Override
  void close();
}
