package io.stowage.gateway.query;

import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.gateway.type.PgBinaryFormat;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.ValueFormatCodes;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * A result on its way to the client. It holds one page, and fetches the next when that has been
 * sent.
 */
final class ResultCursor {

  private final ResultRowStream rows;
  private final List<Field> fields;
  private final ValueFormatCodes formats;
  private ByteBuffer page = ByteBuffer.allocate(0);
  private int rowsInPage;
  private boolean exhausted;

  ResultCursor(ResultRowStream rows, ValueFormatCodes formats) {
    this.rows = rows;
    this.fields = rows.fields();
    this.formats = formats;
  }

  /** Sends up to {@code limit} rows, and returns how many. */
  long send(long limit, BackendMessageWriter out) throws IOException {
    formats.requireFor(fields.size());
    boolean converted = formats.anyBinary();
    long sent = 0;
    for (; sent < limit && hasMore(); sent++, rowsInPage--) {
      if (converted) {
        sendConverted(out);
      } else {
        sendAsItIs(out);
      }
    }
    return sent;
  }

  boolean hasMore() {
    while (rowsInPage == 0 && !exhausted) {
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
    byte[] bytes = page.array();
    int start = page.position();
    int end = start;
    for (int column = fields.size(); column > 0; column--) {
      end += Integer.BYTES + Math.max(EncodedResultRows.lengthAt(bytes, end), 0);
    }
    page.position(end);
    out.row(fields.size(), bytes, start, end - start);
  }

  private void sendConverted(BackendMessageWriter out) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream row = new DataOutputStream(bytes);
    for (int column = 0; column < fields.size(); column++) {
      int length = page.getInt();
      if (length == EncodedResultRows.NULL_LENGTH) {
        row.writeInt(EncodedResultRows.NULL_LENGTH);
      } else {
        byte[] text = new byte[length];
        page.get(text);
        byte[] value =
            formats.isBinary(column)
                ? PgBinaryFormat.fromText(fields.get(column).type(), text)
                : text;
        row.writeInt(value.length);
        row.write(value);
      }
    }
    out.row(fields.size(), bytes.toByteArray(), 0, bytes.size());
  }
}
