package io.stowage.coordinator.copyin;

import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.sql.pgtype.PgBinaryFormat;
import io.stowage.storage.encoding.ByteSink;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Turns the input of a COPY in PostgreSQL's binary format into blocks of columns. */
final class PgTupleTranscoder {
  private static final int END_MARK = -1;
  private static final int FLAGS_AT = 11;
  private static final int BLOCK_BYTES = 256 << 10;

  private final int mostRowBytes = RowSizeAndCancellationGuard.current().lineBytes();
  private final List<PgBinaryColumn> columns;
  private final BlockCodec codec;
  private int rowsInBlock;
  private int bytesInBlock;

  /** The start of a header or a row of which the rest is yet to come. */
  private final ByteSink pending = new ByteSink();

  private boolean hasHeader;
  private boolean ended;
  private long rows;

  PgTupleTranscoder(List<Field> columns) {
    this.columns = columns.stream().map(PgBinaryColumn::new).toList();
    codec = new BlockCodec(columns.stream().map(Field::type).toList());
  }

  /** The blocks that these bytes complete. */
  byte[] blocks(byte[] input) {
    pending.put(input);
    ByteBuffer in = ByteBuffer.wrap(pending.array(), 0, pending.size());
    ByteSink out = new ByteSink();
    hasHeader = hasHeader || skipHeader(in);
    while (hasHeader && !ended && hasRow(in.duplicate())) {
      ended = in.getShort() == END_MARK;
      if (!ended) {
        row(in, out);
      }
    }
    if (ended && in.hasRemaining()) {
      throw malformed("it follows the end mark");
    }
    if (in.position() > 0) {
      System.arraycopy(pending.array(), in.position(), pending.array(), 0, in.remaining());
      pending.truncate(in.remaining());
    }
    return out.toArray();
  }

  /** The last block. As in PostgreSQL, the end mark may be missing. */
  byte[] finish() {
    if (!hasHeader || pending.size() > 0) {
      throw malformed("the input ends too soon");
    }
    ByteSink out = new ByteSink();
    endBlock(out);
    return out.toArray();
  }

  private boolean skipHeader(ByteBuffer in) {
    byte[] usual = PgBinaryFormat.copyHeader();
    if (in.remaining() < usual.length) {
      return false;
    }
    // A reader may ignore the lower half of the flags.
    int required = FLAGS_AT + Short.BYTES;
    if (!Arrays.equals(usual, 0, required, pending.array(), 0, required)) {
      throw malformed("the header is not that of a binary COPY");
    }
    ByteBuffer rest = in.duplicate().position(usual.length - Integer.BYTES);
    boolean isWhole = skipValue(rest, 0);
    in.position(isWhole ? rest.position() : 0);
    return isWhole;
  }

  private boolean hasRow(ByteBuffer in) {
    int start = in.position();
    if (in.remaining() < Short.BYTES) {
      return false;
    }
    int count = in.getShort();
    if (count != END_MARK && count != columns.size()) {
      throw malformed("it has %d values, not %d".formatted(count, columns.size()));
    }
    while (count > 0 && skipValue(in, start)) {
      count--;
    }
    return count <= 0;
  }

  private boolean skipValue(ByteBuffer in, int rowStart) {
    if (in.remaining() < Integer.BYTES) {
      return false;
    }
    int length = in.getInt();
    if (length < EncodedResultRows.NULL_LENGTH
        || length > mostRowBytes - (in.position() - rowStart)) {
      throw malformed(
          "a value claims %d bytes, and a row may have %d".formatted(length, mostRowBytes));
    }
    if (length > in.remaining()) {
      return false;
    }
    in.position(in.position() + Math.max(0, length));
    return true;
  }

  private void row(ByteBuffer in, ByteSink out) {
    int start = in.position();
    for (PgBinaryColumn column : columns) {
      int length = in.getInt();
      if (length == EncodedResultRows.NULL_LENGTH) {
        column.appendNull();
      } else {
        try {
          column.append(in, length);
        } catch (StowageException e) {
          throw new StowageException(
              e.state(),
              "row %d, column \"%s\": %s".formatted(rows + 1, column.name(), e.getMessage()),
              e);
        }
        in.position(in.position() + length);
      }
    }
    rows++;
    rowsInBlock++;
    bytesInBlock += in.position() - start;
    if (bytesInBlock >= BLOCK_BYTES) {
      endBlock(out);
    }
  }

  private void endBlock(ByteSink out) {
    if (rowsInBlock > 0) {
      out.put(
          codec.encode(Batch.of(rowsInBlock, columns.stream().map(PgBinaryColumn::take).toList())));
    }
    rowsInBlock = 0;
    bytesInBlock = 0;
  }

  private StowageException malformed(String problem) {
    return new StowageException(
        SqlState.BAD_COPY_FILE_FORMAT, "row %d: %s".formatted(rows + 1, problem));
  }
}
