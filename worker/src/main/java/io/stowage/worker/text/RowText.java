package io.stowage.worker.text;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.TextVector;
import io.stowage.columns.vector.Vector;
import io.stowage.model.stage.Bytes;
import io.stowage.model.type.DataType;
import io.stowage.model.type.ValueText;
import io.stowage.protocol.engine.TextRows;
import io.stowage.protocol.link.TextPage;
import io.stowage.worker.held.HeldPiece;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;

/**
 * Writes rows as the bodies of DataRow messages. Texts, integers, short decimals and the dates of
 * our era go straight from vector to bytes; the rest by way of {@link ValueText}.
 */
public final class RowText {
  private static final int PAGE_BYTES = 1 << 18;
  private static final int LONGEST_PLAIN_VALUE = 48;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final long MICROS_PER_DAY = 86_400 * MICROS_PER_SECOND;
  private static final long FIRST_PLAIN_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_PLAIN_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private final List<DataType> types;
  private ByteBuffer out = ByteBuffer.allocate(1 << 12);
  private int rows;

  RowText(List<DataType> types) {
    this.types = types;
  }

  /** The rows of a piece's batches from {@code position} on, until they fill a page. */
  public static TextPage page(HeldPiece piece, int position) {
    RowText text = new RowText(piece.types());
    int batches = piece.batches();
    int next = position;
    while (next < batches && text.out.position() < PAGE_BYTES) {
      text.append(piece.batch(next++));
    }
    return new TextPage(text.rows(), next < batches ? OptionalInt.of(next) : OptionalInt.empty());
  }

  TextRows rows() {
    return new TextRows(rows, Bytes.copyOf(Arrays.copyOf(out.array(), out.position())));
  }

  void append(Batch batch) {
    List<Vector> columns = batch.columns();
    for (int row = 0; row < batch.rows(); row++) {
      for (int c = 0; c < columns.size(); c++) {
        append(columns.get(c), row, types.get(c));
      }
    }
    rows += batch.rows();
  }

  private void append(Vector column, int row, DataType type) {
    ensure(LONGEST_PLAIN_VALUE);
    if (column.isNull(row)) {
      out.putInt(-1);
    } else if (column instanceof TextVector text) {
      append(text.bytes(), text.start(row), text.length(row));
    } else if (!(column instanceof LongVector longs && appendPlain(longs.values()[row], type))) {
      byte[] bytes =
          ValueText.format(type, column.value(row, type)).getBytes(StandardCharsets.UTF_8);
      append(bytes, 0, bytes.length);
    }
  }

  private void append(byte[] bytes, int from, int length) {
    ensure(Integer.BYTES + length);
    out.putInt(length).put(bytes, from, length);
  }

  /** Writes nothing, and returns false, for a value that needs the general way. */
  private boolean appendPlain(long value, DataType type) {
    int start = out.position();
    out.putInt(0);
    boolean plain =
        switch (type.kind()) {
          case SMALLINT, INTEGER, BIGINT, DECIMAL -> number(value, type.scale());
          case DATE -> date(value);
          case TIMESTAMP -> timestamp(value);
          case BOOLEAN -> {
            out.put((byte) (value == 0 ? 'f' : 't'));
            yield true;
          }
          case DOUBLE, TEXT, BYTES -> false;
        };
    if (plain) {
      out.putInt(start, out.position() - start - Integer.BYTES);
    } else {
      out.position(start);
    }
    return plain;
  }

  private boolean number(long unscaled, int scale) {
    if (unscaled == Long.MIN_VALUE) {
      return false;
    }
    if (unscaled < 0) {
      out.put((byte) '-');
    }
    long rest = Math.abs(unscaled);
    int count = 1;
    for (long left = rest; left >= 10; left /= 10) {
      count++;
    }
    digits(rest, Math.max(count, scale + 1));
    if (scale > 0) {
      int point = out.position() - scale;
      System.arraycopy(out.array(), point, out.array(), point + 1, scale);
      out.put(point, (byte) '.').position(out.position() + 1);
    }
    return true;
  }

  private boolean date(long day) {
    if (day < FIRST_PLAIN_DAY || day > LAST_PLAIN_DAY) {
      return false;
    }
    LocalDate date = LocalDate.ofEpochDay(day);
    digits(date.getYear(), 4);
    field('-', date.getMonthValue());
    field('-', date.getDayOfMonth());
    return true;
  }

  private boolean timestamp(long micros) {
    if (!date(Math.floorDiv(micros, MICROS_PER_DAY))) {
      return false;
    }
    long second = Math.floorMod(micros, MICROS_PER_DAY) / MICROS_PER_SECOND;
    field(' ', second / 3600);
    field(':', second / 60 % 60);
    field(':', second % 60);
    long fraction = Math.floorMod(micros, MICROS_PER_SECOND);
    if (fraction != 0) {
      int width = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        width--;
      }
      out.put((byte) '.');
      digits(fraction, width);
    }
    return true;
  }

  private void field(char separator, long value) {
    out.put((byte) separator);
    digits(value, 2);
  }

  /** Exactly {@code width} digits, with leading zeros. */
  private void digits(long value, int width) {
    byte[] bytes = out.array();
    int start = out.position();
    long rest = value;
    for (int i = start + width - 1; i >= start; i--) {
      bytes[i] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    out.position(start + width);
  }

  private void ensure(int more) {
    if (out.remaining() < more) {
      out = ByteBuffer.allocate(2 * out.capacity() + more).put(out.flip());
    }
  }
}
