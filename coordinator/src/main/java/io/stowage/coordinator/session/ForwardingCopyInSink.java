package io.stowage.coordinator.session;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.StatementReply;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Passes the input of a COPY on to another sink.
 *
 * @param observer is shown the input first
 * @param finisher must finish that sink
 */
record ForwardingCopyInSink(
    CopyInSink sink, Consumer<ByteBuffer> observer, Supplier<CommandTag> finisher)
    implements CopyInSink {
  /** The same reply, with its tag replaced as soon as that is known. Rows have no tag yet. */
  static StatementReply mappingTag(StatementReply reply, UnaryOperator<CommandTag> change) {
    return switch (reply) {
      case StatementReply.Done(CommandTag tag) -> new StatementReply.Done(change.apply(tag));
      case StatementReply.CopyIn(int columns, CopyInSink sink) ->
          new StatementReply.CopyIn(
              columns, new ForwardingCopyInSink(sink, _ -> {}, () -> change.apply(sink.finish())));
      case StatementReply.Rows _, StatementReply.CopyOut _ -> reply;
    };
  }

  @Override
  public void write(ByteBuffer bytes) {
    observer.accept(bytes.duplicate());
    sink.write(bytes);
  }

  @Override
  public CommandTag finish() {
    return finisher.get();
  }

  @Override
  public void close() {
    sink.close();
  }
}
