package io.stowage.coordinator.reply;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.TextRows;
import io.stowage.sql.statement.CopyOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Writes rows as COPY TO does. Each line ends with its newline, and is one CopyData message. */
public final class CopyLines {
  private static final String CONTROLS = "\b\t\n\u000b\f\r";
  private static final String CONTROL_LETTERS = "btnvfr";
  private static final byte[] END_OF_DATA = {'\\', '.'};

  private final List<String> names;
  private final CopyOptions options;
  private final byte[] nullText;
  private final BitSet alwaysQuoted = new BitSet();
  private byte[] line = new byte[0];
  private int length;

  public CopyLines(List<Field> fields, CopyOptions options) {
    this.names = fields.stream().map(Field::name).toList();
    this.options = options;
    this.nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    alwaysQuoted.set(0, names.size(), options.forceQuoteAll());
    for (String name : options.forceQuote()) {
      if (!names.contains(name)) {
        throw new StowageException(
            SqlState.UNDEFINED_COLUMN,
            "FORCE_QUOTE names \"%s\", which is not copied".formatted(name));
      }
      alwaysQuoted.set(names.indexOf(name));
    }
  }

  /** Takes each line in turn. The array is used again for the next. */
  public interface Sink {
    void line(byte[] bytes, int length) throws IOException;
  }

  /** Writes the line to send first, if one was asked for. */
  public void header(Sink sink) throws IOException {
    if (options.header()) {
      for (int column = 0; column < names.size(); column++) {
        byte[] name = names.get(column).getBytes(StandardCharsets.UTF_8);
        append(name, 0, name.length, false);
        separate(column, sink);
      }
    }
  }

  public void rows(TextRows page, Sink sink) throws IOException {
    byte[] bytes = page.values().toArray();
    ByteBuffer values = ByteBuffer.wrap(bytes);
    for (int row = 0; row < page.rows(); row++) {
      for (int column = 0; column < names.size(); column++) {
        int size = values.getInt();
        if (size == Pages.NULL_LENGTH) {
          reserve(nullText.length);
          verbatim(nullText, 0, nullText.length);
        } else {
          int from = values.position();
          append(bytes, from, from + size, alwaysQuoted.get(column));
          values.position(from + size);
        }
        separate(column, sink);
      }
    }
  }

  private void append(byte[] value, int from, int to, boolean quoted) {
    reserve(2 * (to - from) + 2);
    if (options.format() == CopyOptions.Format.TEXT) {
      escape(value, from, to);
    } else if (quoted || needsQuotes(value, from, to)) {
      quote(value, from, to);
    } else {
      verbatim(value, from, to);
    }
  }

  private void separate(int column, Sink sink) throws IOException {
    if (column + 1 < names.size()) {
      put(options.delimiter());
    } else {
      put('\n');
      sink.line(line, length);
      length = 0;
    }
  }

  private boolean needsQuotes(byte[] value, int from, int to) {
    for (int i = from; i < to; i++) {
      byte b = value[i];
      if (b == options.delimiter() || b == options.quote() || b == '\n' || b == '\r') {
        return true;
      }
    }
    return is(nullText, value, from, to) || (names.size() == 1 && is(END_OF_DATA, value, from, to));
  }

  private static boolean is(byte[] word, byte[] value, int from, int to) {
    return word.length == to - from && Arrays.equals(word, 0, word.length, value, from, to);
  }

  private void quote(byte[] value, int from, int to) {
    put(options.quote());
    for (int i = from; i < to; i++) {
      if (value[i] == options.quote() || value[i] == options.escape()) {
        put(options.escape());
      }
      put(value[i]);
    }
    put(options.quote());
  }

  private void escape(byte[] value, int from, int to) {
    for (int i = from; i < to; i++) {
      byte b = value[i];
      int control = b < ' ' ? CONTROLS.indexOf(b) : -1;
      if (control >= 0 || b == '\\' || b == options.delimiter()) {
        put('\\');
      }
      put(control >= 0 ? CONTROL_LETTERS.charAt(control) : b);
    }
  }

  private void verbatim(byte[] value, int from, int to) {
    System.arraycopy(value, from, line, length, to - from);
    length += to - from;
  }

  private void put(int b) {
    line[length++] = (byte) b;
  }

  /** Makes room for a value, and for the separator after it. */
  private void reserve(int bytes) {
    if (length + bytes >= line.length) {
      line = Arrays.copyOf(line, Math.max(length + bytes + 1, 2 * line.length));
    }
  }
}
