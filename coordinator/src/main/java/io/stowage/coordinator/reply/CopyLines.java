package io.stowage.coordinator.reply;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.TextRows;
import io.stowage.sql.statement.CopyOptions;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes rows as COPY TO does. Each line ends with its newline, and is one CopyData message. */
public final class CopyLines {
  private static final String CONTROLS = "\b\t\n\u000b\f\r";
  private static final String CONTROL_LETTERS = "btnvfr";
  private static final byte[] END_OF_DATA = {'\\', '.'};

  private final List<String> names;
  private final CopyOptions options;
  private final byte[] nullText;
  private final BitSet alwaysQuoted = new BitSet();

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

  /** The line to send first, if one was asked for. */
  public Optional<byte[]> header() {
    return options.header()
        ? Optional.of(
            line(column -> names.get(column).getBytes(StandardCharsets.UTF_8), new BitSet()))
        : Optional.empty();
  }

  public List<byte[]> of(TextRows page) {
    ByteBuffer values = ByteBuffer.wrap(page.values().toArray());
    return IntStream.range(0, page.rows())
        .mapToObj(_ -> line(_ -> Pages.take(values), alwaysQuoted))
        .toList();
  }

  private interface Row {
    byte @Nullable [] next(int column);
  }

  private byte[] line(Row row, BitSet quoted) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    for (int column = 0; column < names.size(); column++) {
      if (column > 0) {
        line.write(options.delimiter());
      }
      byte[] value = row.next(column);
      if (value == null) {
        line.writeBytes(nullText);
      } else if (options.format() == CopyOptions.Format.TEXT) {
        escape(value, line);
      } else if (quoted.get(column) || needsQuotes(value)) {
        quote(value, line);
      } else {
        line.writeBytes(value);
      }
    }
    line.write('\n');
    return line.toByteArray();
  }

  private boolean needsQuotes(byte[] value) {
    for (byte b : value) {
      if (b == options.delimiter() || b == options.quote() || b == '\n' || b == '\r') {
        return true;
      }
    }
    return Arrays.equals(value, nullText)
        || (names.size() == 1 && Arrays.equals(value, END_OF_DATA));
  }

  private void quote(byte[] value, ByteArrayOutputStream line) {
    line.write(options.quote());
    for (byte b : value) {
      if (b == options.quote() || b == options.escape()) {
        line.write(options.escape());
      }
      line.write(b);
    }
    line.write(options.quote());
  }

  private void escape(byte[] value, ByteArrayOutputStream line) {
    for (byte b : value) {
      int control = b < ' ' ? CONTROLS.indexOf(b) : -1;
      if (control >= 0 || b == '\\' || b == options.delimiter()) {
        line.write('\\');
      }
      line.write(control >= 0 ? CONTROL_LETTERS.charAt(control) : b);
    }
  }
}
