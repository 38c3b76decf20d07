package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CopySink;
import io.stowage.coordinator.reply.Tag;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/** The input of a COPY, which its session closes if the client goes before it is complete. */
record OpenSink(CopySink sink, Underway.Entry entry, Supplier<Tag> job) implements CopySink {
  static CopySink of(CopySink sink, Underway.Entry entry, Supplier<Tag> job) {
    CopySink open = new OpenSink(sink, entry, job);
    entry.holding(open::close);
    return open;
  }

  @Override
  public void write(ByteBuffer bytes) {
    sink.write(bytes);
  }

  @Override
  public Tag finish() {
    return entry.resume(job);
  }

  @Override
  public void close() {
    entry.end();
    sink.close();
  }
}
