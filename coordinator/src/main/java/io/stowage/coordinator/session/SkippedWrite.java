package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.StatementRequest;
import java.nio.ByteBuffer;

/**
 * Acknowledges a write without running it, in a transaction whose key has been committed before. As
 * a sink it discards the input of a COPY.
 */
record SkippedWrite(CommandTag tag) implements CopyInSink {
  static StatementReply replyTo(StatementRequest request) {
    CommandTag tag = CommandTag.of(request.statement(), 0);
    return request.input().isPresent()
        ? new StatementReply.CopyIn(0, new SkippedWrite(tag))
        : new StatementReply.Done(tag);
  }

  @Override
  public void write(ByteBuffer bytes) {
    bytes.position(bytes.limit());
  }

  @Override
  public CommandTag finish() {
    return tag;
  }

  @Override
  public void close() {}
}
