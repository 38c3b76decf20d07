package io.stowage.coordinator.reply;

import java.nio.ByteBuffer;

/** Takes the input of a COPY FROM, cut anywhere. Nothing is loaded before it has all arrived. */
public interface CopySink extends AutoCloseable {
  /** Takes all that remains of the buffer. */
  void write(ByteBuffer bytes);

  /** Runs the job, and returns once its rows are published. */
  Tag finish();

  /** Frees the input. Before {@link #finish}, it leaves the table as it was. */
  @Override
  void close();
}
