package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CopySink;
import io.stowage.coordinator.reply.RowStream;
import io.stowage.coordinator.reply.Tag;
import io.stowage.gateway.wire.Inbox;
import io.stowage.gateway.wire.Message;
import io.stowage.gateway.wire.Outbox;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.engine.TextRows;
import java.io.IOException;
import java.util.Optional;

/** The message flows of COPY FROM STDIN and COPY TO STDOUT. */
final class Copy {
  private Copy() {}

  /**
   * Receives the data of a COPY. After an error, the message loop ignores whatever data the client
   * still sends.
   */
  static Tag in(int columns, CopySink sink, Inbox in, Outbox out) throws IOException {
    out.beginCopyIn(columns);
    while (true) {
      Message message = in.take();
      switch (message.type()) {
        case Message.COPY_DATA -> sink.write(message.rest());
        case Message.COPY_DONE -> {
          return sink.finish();
        }
        case Message.COPY_FAIL ->
            throw new StowageException(
                SqlState.QUERY_CANCELED, "the client gave up its COPY: " + message.string());
        case Message.FLUSH, Message.SYNC -> {
          // Clients send these after every Execute, before they know that it starts a COPY.
        }
        default -> throw Message.violation("it sent another message in the middle of a COPY");
      }
    }
  }

  /** Returns the number of rows. */
  static long out(RowStream rows, Outbox out) throws IOException {
    out.beginCopyOut(rows.fields().size());

    long count = 0;
    for (Optional<TextRows> page = rows.next(); page.isPresent(); page = rows.next()) {
      page.get().forEach(out::copyData);
      count += page.get().rows();
    }
    out.signal(Outbox.Signal.COPY_DONE);
    return count;
  }
}
