package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import java.nio.ByteBuffer;

/** The input of a COPY, which its session closes if the client goes before it is complete. */
record CancellableCopyInSink(CopyInSink sink, OpenStatements.OpenStatement entry)
    implements CopyInSink {
  static CopyInSink of(CopyInSink sink, OpenStatements.OpenStatement entry) {
    CopyInSink open = new CancellableCopyInSink(sink, entry);
    entry.holding(open::close);
    return open;
  }

  @Override
  public void write(ByteBuffer bytes) {
    sink.write(bytes);
  }

  @Override
  public CommandTag finish() {
    return entry.resume(sink::finish);
  }

  @Override
  public void close() {
    entry.end();
    sink.close();
  }
}
