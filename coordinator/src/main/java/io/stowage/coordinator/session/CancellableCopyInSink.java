package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import java.nio.ByteBuffer;

/** The input of a COPY, which its session closes if the client goes before it is complete. */
record CancellableCopyInSink(
    CopyInSink sink, OpenStatements.OpenStatement entry, Runnable onSuccess) implements CopyInSink {
  static CopyInSink of(CopyInSink sink, OpenStatements.OpenStatement entry, Runnable onSuccess) {
    CopyInSink open = new CancellableCopyInSink(sink, entry, onSuccess);
    entry.holding(open::close);
    return open;
  }

  @Override
  public void write(ByteBuffer bytes) {
    sink.write(bytes);
  }

  @Override
  public CommandTag finish() {
    CommandTag tag = entry.resume(sink::finish);
    onSuccess.run();
    return tag;
  }

  @Override
  public void close() {
    entry.end();
    sink.close();
  }
}
