package io.stowage.gateway.query;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.pgtype.PgBinaryFormat;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.storage.encoding.ByteSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * A result on its way to the client. It holds one page, and fetches the next when that has been
 * sent.
 */
final class ResultCursor {

  private final ResultRowStream rows;
  private final List<ResultColumn> fields;

  private ByteBuffer page = ByteBuffer.allocate(0);
  private int rowsInPage;
  private long position;
  private boolean exhausted;
  private boolean closed;

  /** Whether the client has asked for more rows than there are. */
  private boolean isPastEnd;

  ResultCursor(ResultRowStream rows) {
    this.rows = rows;
    this.fields = rows.columns();
  }

  /** Sends up to {@code limit} rows, and returns how many. */
  long send(long limit, ValueFormatCodes formats, BackendMessageWriter out) throws IOException {
    formats.requireFor(fields.size());
    boolean converted = formats.anyBinary();
    long sent = 0;
    for (; sent < limit && hasMore(); sent++, rowsInPage--, position++) {
      if (converted) {
        sendConverted(formats, out);
      } else {
        sendAsItIs(out);
      }
    }
    isPastEnd |= sent < limit;
    return sent;
  }

  /** How many rows have been sent or skipped. */
  long position() {
    return position;
  }

  boolean isOnRow() {
    return position > 0 && !isPastEnd;
  }

  /** Skips up to {@code limit} rows, and returns how many. */
  long skip(long limit) {
    long start = position;
    while (position - start < limit && hasMore()) {
      passRow();
      rowsInPage--;
      position++;
    }
    isPastEnd |= position - start < limit;
    return position - start;
  }

  /** The next {@code limit} rows, as the result of a FETCH. Closing that leaves this open. */
  ResultRowStream slice(long limit) {
    long start = position;
    return new ResultRowStream() {
      @Override
      public List<Field> fields() {
        return rows.fields();
      }

      @Override
      public List<ResultColumn> columns() {
        return fields;
      }

      @Override
      public Optional<EncodedResultRows> next() {
        long wanted = limit - (position - start);
        if (wanted <= 0 || !hasMore()) {
          isPastEnd |= wanted > 0;
          return Optional.empty();
        }
        int from = page.position();
        int count = (int) skip(Math.min(wanted, rowsInPage));
        return Optional.of(
            new EncodedResultRows(
                count,
                ImmutableBytes.copyOf(Arrays.copyOfRange(page.array(), from, page.position()))));
      }

      @Override
      public void close() {}
    };
  }

  /**
   * Notes that the rows have been given up, so that their end is not taken for that of the result.
   */
  void markClosed() {
    closed = true;
  }

  boolean hasMore() {
    while (rowsInPage == 0 && !exhausted) {
      if (closed) {
        throw new StowageException(SqlState.INVALID_CURSOR_NAME, "the cursor has been closed");
      }
      Optional<EncodedResultRows> next = rows.next();
      exhausted = next.isEmpty();
      if (next.isPresent()) {
        page = ByteBuffer.wrap(next.get().values().shared());
        rowsInPage = next.get().rows();
      }
    }
    return rowsInPage > 0;
  }

  /**
   * Workers have written the values as the protocol has them, so all that is left is to find each
   * row's end.
   */
  private void sendAsItIs(BackendMessageWriter out) throws IOException {
    int start = page.position();
    passRow();
    out.row(fields.size(), page.array(), start, page.position() - start);
  }

  private void passRow() {
    byte[] bytes = page.array();
    int end = page.position();
    for (int column = fields.size(); column > 0; column--) {
      end += Integer.BYTES + Math.max(EncodedResultRows.lengthAt(bytes, end), 0);
    }
    page.position(end);
  }

  private void sendConverted(ValueFormatCodes formats, BackendMessageWriter out)
      throws IOException {
    ByteSink row = new ByteSink();
    convertRow(formats::isBinary, row);
    out.row(fields.size(), row.array(), 0, row.size());
  }

  /** Returns the number of rows. Arrow's driver needs the header in one message with the first. */
  long sendAsBinaryCopy(BackendMessageWriter out) throws IOException {
    ByteSink message = new ByteSink();
    message.put(PgBinaryFormat.copyHeader());
    for (; hasMore(); rowsInPage--, position++) {
      putBigEndian(fields.size(), Short.BYTES, message);
      convertRow(_ -> true, message);
      out.copyData(message.array(), 0, message.size());
      message.truncate(0);
    }
    putBigEndian(-1, Short.BYTES, message);
    out.copyData(message.array(), 0, message.size());
    return position;
  }

  private void convertRow(IntPredicate isBinary, ByteSink row) {
    for (int column = 0; column < fields.size(); column++) {
      int length = page.getInt();
      if (length == EncodedResultRows.NULL_LENGTH) {
        putBigEndian(length, Integer.BYTES, row);
      } else {
        byte[] text = new byte[length];
        page.get(text);
        byte[] value =
            isBinary.test(column) ? PgBinaryFormat.fromText(fields.get(column).type(), text) : text;
        putBigEndian(value.length, Integer.BYTES, row);
        row.put(value);
      }
    }
  }

  private static void putBigEndian(int value, int bytes, ByteSink out) {
    for (int shift = Byte.SIZE * (bytes - 1); shift >= 0; shift -= Byte.SIZE) {
      out.putByte(value >> shift);
    }
  }
}
