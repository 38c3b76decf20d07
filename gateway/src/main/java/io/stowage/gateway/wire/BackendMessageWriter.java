package io.stowage.gateway.wire;

import io.stowage.coordinator.request.AlreadyCommittedException;
import io.stowage.coordinator.request.KeyMismatchException;
import io.stowage.coordinator.request.RowsNotKeptException;
import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the messages of PostgreSQL's protocol to a client. They are buffered until the buffer is
 * full or the client needs them. A client that does not read blocks the writer.
 */
public final class BackendMessageWriter {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 1 + Integer.BYTES;

  /** The messages that have no fields. */
  public enum EmptyMessage {
    PARSE_COMPLETE('1'),
    BIND_COMPLETE('2'),
    CLOSE_COMPLETE('3'),
    NO_DATA('n'),
    PORTAL_SUSPENDED('s'),
    EMPTY_QUERY('I'),
    COPY_DONE('c');

    private final char type;

    EmptyMessage(char type) {
      this.type = type;
    }
  }

  /** The steps of a login, with their codes. */
  public enum AuthenticationStep {
    ACCEPTED(0),
    PASSWORD(3),
    MECHANISMS(10),
    CHALLENGE(11),
    PROOF(12);

    private final int code;

    AuthenticationStep(int code) {
      this.code = code;
    }
  }

  private final OutputStream socket;
  private final List<String> notices = new ArrayList<>();
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);

  public BackendMessageWriter(OutputStream socket) {
    this.socket = socket;
  }

  /** The answer to a request for encryption, after which the client may go on without. */
  public void decline() throws IOException {
    socket.write('N');
  }

  /** Tells a client that asked for more that this is version 3.0, without those options. */
  public void negotiate(List<String> unknownOptions) throws IOException {
    MessageBodyBuilder body = new MessageBodyBuilder().int32(3 << 16).int32(unknownOptions.size());
    unknownOptions.forEach(body::string);
    send('v', body);
  }

  public void login(AuthenticationStep step, String data) throws IOException {
    send('R', new MessageBodyBuilder().int32(step.code).text(data));
  }

  public void cancelKey(long key) throws IOException {
    send('K', new MessageBodyBuilder().int32((int) (key >>> 32)).int32((int) key));
  }

  public void setting(String name, String value) throws IOException {
    send('S', new MessageBodyBuilder().string(name).string(value));
  }

  public void ready(boolean inTransaction, boolean failed) throws IOException {
    send('Z', new MessageBodyBuilder().letter(failed ? 'E' : inTransaction ? 'T' : 'I'));
    flush();
  }

  public void signal(EmptyMessage signal) throws IOException {
    header(signal.type, 0);
  }

  public void parameterTypes(List<Integer> oids) throws IOException {
    MessageBodyBuilder body = new MessageBodyBuilder().int16(oids.size());
    oids.forEach(body::int32);
    send('t', body);
  }

  public void fields(List<ResultColumn> fields, ValueFormatCodes formats) throws IOException {
    formats.requireFor(fields.size());
    MessageBodyBuilder body = new MessageBodyBuilder().int16(fields.size());
    for (int i = 0; i < fields.size(); i++) {
      PgType known = fields.get(i).type();
      // The two zeros say that it is no table's column, so that drivers do not ask pg_catalog about
      // it.
      body.string(fields.get(i).name())
          .int32(0)
          .int16(0)
          .int32(known.oid())
          .int16(known.size())
          .int32(known.modifier())
          .int16(formats.isBinary(i) ? 1 : 0);
    }
    send('T', body);
  }

  /** A row whose values, each with its length before it, lie in an array. */
  public void row(int columns, byte[] values, int from, int length) throws IOException {
    header('D', Short.BYTES + length);
    buffer.putShort((short) columns);
    put(values, from, length);
  }

  public void complete(String tag) throws IOException {
    for (String notice : notices) {
      send(
          'N',
          new MessageBodyBuilder()
              .string("SNOTICE")
              .string("VNOTICE")
              .string("C00000")
              .string("M" + notice)
              .letter('\0'));
    }
    notices.clear();
    send('C', new MessageBodyBuilder().string(tag));
  }

  public void beginCopyIn(int columns, boolean binary) throws IOException {
    send('G', copyColumns(columns, binary));
    flush();
  }

  public void beginCopyOut(int columns, boolean binary) throws IOException {
    send('H', copyColumns(columns, binary));
  }

  public void copyData(byte[] bytes, int from, int length) throws IOException {
    header('d', length);
    put(bytes, from, length);
  }

  /** Has a notice sent as the current statement completes. */
  public void notice(String message) {
    notices.add(message);
  }

  /** Ends a statement. */
  public void error(StowageException error) throws IOException {
    report("ERROR", error);
  }

  /** Ends the connection. */
  public void fatal(StowageException error) throws IOException {
    report("FATAL", error);
  }

  public void flush() throws IOException {
    socket.write(buffer.array(), 0, buffer.position());
    buffer.clear();
  }

  private void report(String severity, StowageException error) throws IOException {
    MessageBodyBuilder body =
        new MessageBodyBuilder()
            .string("S" + severity)
            .string("V" + severity)
            .string("C" + error.state().code())
            .string("M" + error.getMessage());
    if (error instanceof SqlTextException positioned) {
      body.string("P" + positioned.position());
    } else if (error instanceof ResultChangedException) {
      body.string("R" + ResultChangedException.ROUTINE);
    } else if (error instanceof AlreadyCommittedException) {
      body.string("R" + AlreadyCommittedException.ROUTINE);
    } else if (error instanceof RowsNotKeptException) {
      body.string("R" + RowsNotKeptException.ROUTINE);
    } else if (error instanceof KeyMismatchException mismatch && mismatch.hasSameContext()) {
      body.string("R" + KeyMismatchException.SAME_CONTEXT_ROUTINE);
      // Drivers show most fields to users, but not that of a constraint.
      body.string("n" + mismatch.job());
    }
    send('E', body.letter('\0'));
    flush();
  }

  private static MessageBodyBuilder copyColumns(int columns, boolean binary) {
    char format = binary ? '\1' : '\0';
    return new MessageBodyBuilder()
        .letter(format)
        .int16(columns)
        .text(("\0" + format).repeat(columns));
  }

  private void send(char type, MessageBodyBuilder body) throws IOException {
    send(type, body.toBytes());
  }

  private void send(char type, byte[] body) throws IOException {
    header(type, body.length);
    put(body, 0, body.length);
  }

  /** Leaves room for a count after it. */
  private void header(char type, int length) throws IOException {
    if (buffer.remaining() < HEADER_BYTES + Short.BYTES) {
      flush();
    }
    buffer.put((byte) type).putInt(Integer.BYTES + length);
  }

  private void put(byte[] bytes, int from, int length) throws IOException {
    if (length > buffer.remaining()) {
      flush();
    }
    if (length > buffer.remaining()) {
      socket.write(bytes, from, length);
    } else {
      buffer.put(bytes, from, length);
    }
  }
}
