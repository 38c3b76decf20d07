package io.stowage.protocol.engine;

import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.type.DelimiterFinder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Formats a page of result values as the lines of COPY TO. */
public final class CopyToLineFormatter {
  private static final String CONTROLS = "\b\t\n\u000b\f\r";
  private static final String CONTROL_LETTERS = "btnvfr";
  private static final byte[] END_OF_DATA = {'\\', '.'};

  private final ResultRowFormat.Lines form;
  private final byte[] nullText;
  private final DelimiterFinder marks;
  private final boolean[] alwaysQuoted;
  private final byte[] values;
  private int position;
  private byte[] out;
  private int size;

  private CopyToLineFormatter(EncodedResultRows page, int fields, ResultRowFormat.Lines form) {
    this.form = form;
    this.nullText = form.nullText().getBytes(StandardCharsets.UTF_8);
    this.marks = new DelimiterFinder(form.delimiter(), form.csv() ? form.quote() : '\\');
    this.alwaysQuoted = new boolean[fields];
    form.alwaysQuoted().forEach(field -> alwaysQuoted[field] = true);
    this.values = page.values().shared();
    this.out = new byte[values.length];
  }

  /**
   * Converts a page in the format {@link ResultRowFormat.Values}, which has {@code fields} values
   * in each row.
   */
  public static EncodedResultRows of(
      EncodedResultRows page, int fields, ResultRowFormat.Lines form) {
    CopyToLineFormatter lines = new CopyToLineFormatter(page, fields, form);
    for (int row = 0; row < page.rows(); row++) {
      lines.line();
    }
    return new EncodedResultRows(
        page.rows(), ImmutableBytes.adopt(Arrays.copyOf(lines.out, lines.size)));
  }

  private void line() {
    reserve(Integer.BYTES);
    size += Integer.BYTES;
    int start = size;
    for (int field = 0; field < alwaysQuoted.length; field++) {
      int length = EncodedResultRows.lengthAt(values, position);
      position += Integer.BYTES;
      if (length == EncodedResultRows.NULL_LENGTH) {
        reserve(nullText.length + 1);
        put(nullText, 0, nullText.length);
      } else {
        reserve(2 * length + 3);
        value(position, position + length, alwaysQuoted[field]);
        position += length;
      }
      put(field + 1 < alwaysQuoted.length ? form.delimiter() : '\n');
    }
    ByteBuffer.wrap(out).putInt(start - Integer.BYTES, size - start);
  }

  private void value(int from, int to, boolean quoted) {
    int mark = marks.find(values, from, to);
    if (!form.csv()) {
      put(values, from, mark);
      escape(mark, to);
    } else if (quoted || hasSpecials(mark, to) || isAmbiguous(from, to)) {
      quote(from, to);
    } else {
      put(values, from, to);
    }
  }

  private boolean hasSpecials(int from, int to) {
    for (int at = from; at < to; at++) {
      byte b = values[at];
      if (b == form.delimiter() || b == form.quote() || b == '\n' || b == '\r') {
        return true;
      }
    }
    return false;
  }

  private boolean isAmbiguous(int from, int to) {
    return is(nullText, from, to) || (alwaysQuoted.length == 1 && is(END_OF_DATA, from, to));
  }

  private boolean is(byte[] word, int from, int to) {
    return word.length == to - from && Arrays.equals(word, 0, word.length, values, from, to);
  }

  private void quote(int from, int to) {
    put(form.quote());
    for (int at = from; at < to; at++) {
      if (values[at] == form.quote() || values[at] == form.escape()) {
        put(form.escape());
      }
      put(values[at]);
    }
    put(form.quote());
  }

  private void escape(int from, int to) {
    for (int at = from; at < to; at++) {
      byte b = values[at];
      int control = b < ' ' ? CONTROLS.indexOf(b) : -1;
      if (control >= 0 || b == '\\' || b == form.delimiter()) {
        put('\\');
      }
      put(control >= 0 ? CONTROL_LETTERS.charAt(control) : b);
    }
  }

  private void put(byte[] bytes, int from, int to) {
    System.arraycopy(bytes, from, out, size, to - from);
    size += to - from;
  }

  private void put(int b) {
    out[size++] = (byte) b;
  }

  private void reserve(int bytes) {
    if (bytes > out.length - size) {
      out = Arrays.copyOf(out, size + Math.max(bytes, size / 2));
    }
  }
}
