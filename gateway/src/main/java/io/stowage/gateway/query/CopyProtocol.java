package io.stowage.gateway.query;

import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.CopyInSink;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.ClientMessageQueue;
import io.stowage.gateway.wire.FrontendMessage;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.statement.CopyOptions;
import io.stowage.sql.statement.SqlStatement;
import java.io.IOException;
import java.util.Optional;

/** The message flows of COPY FROM STDIN and COPY TO STDOUT. */
final class CopyProtocol {
  private CopyProtocol() {}

  /**
   * Receives the data of a COPY. After an error, the message loop ignores whatever data the client
   * still sends.
   */
  static CommandTag in(
      SqlStatement copy,
      int columns,
      CopyInSink sink,
      ClientMessageQueue in,
      BackendMessageWriter out)
      throws IOException {
    out.beginCopyIn(columns, isBinary(copy));
    while (true) {
      FrontendMessage message = in.take();
      switch (message.type()) {
        case FrontendMessage.COPY_DATA -> sink.write(message.rest());
        case FrontendMessage.COPY_DONE -> {
          return sink.finish();
        }
        case FrontendMessage.COPY_FAIL ->
            throw new StowageException(
                SqlState.QUERY_CANCELED, "the client gave up its COPY: " + message.string());
        case FrontendMessage.FLUSH, FrontendMessage.SYNC -> {
          // Clients send these after every Execute, before they know that it starts a COPY.
        }
        default ->
            throw FrontendMessage.violation("it sent another message in the middle of a COPY");
      }
    }
  }

  /** Returns the number of rows. */
  static long out(SqlStatement copy, ResultRowStream rows, BackendMessageWriter out)
      throws IOException {
    out.beginCopyOut(rows.fields().size(), isBinary(copy));
    long count =
        isBinary(copy) ? new ResultCursor(rows).sendAsBinaryCopy(out) : sendLines(rows, out);
    out.signal(BackendMessageWriter.EmptyMessage.COPY_DONE);
    return count;
  }

  private static long sendLines(ResultRowStream rows, BackendMessageWriter out) throws IOException {
    long count = 0;
    for (Optional<EncodedResultRows> page = rows.next(); page.isPresent(); page = rows.next()) {
      page.get().forEach(out::copyData);
      count += page.get().rows();
    }
    return count;
  }

  private static boolean isBinary(SqlStatement copy) {
    return switch (copy) {
      case SqlStatement.CopyIn in -> in.options().format() == CopyOptions.Format.BINARY;
      case SqlStatement.CopyOut out -> out.options().format() == CopyOptions.Format.BINARY;
      default -> false;
    };
  }
}
