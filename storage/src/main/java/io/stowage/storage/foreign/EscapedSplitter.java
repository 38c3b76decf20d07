package io.stowage.storage.foreign;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits COPY's text format, which no CSV library reads. */
final class EscapedSplitter implements LineSplitter {

  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);

  private final RowBytes bytes;
  private final char delimiter;
  private final String nullText;

  EscapedSplitter(InputStream input, Dialect.Escaped dialect) {
    this.bytes = new RowBytes(input);
    this.delimiter = dialect.delimiter();
    this.nullText = Line.toCell(dialect.nullText());
  }

  @Override
  public @Nullable Line next() throws IOException {
    if (!bytes.startRow()) {
      return null;
    }
    List<String> raw = new ArrayList<>();
    for (boolean more = true; more; ) {
      StringBuilder cell = new StringBuilder();
      more = readCell(cell);
      raw.add(cell.toString());
    }
    if (raw.size() == 1 && raw.getFirst().equals(Line.END_OF_DATA)) {
      return null;
    }
    List<@Nullable String> cells = new ArrayList<>(raw.size());
    raw.forEach(cell -> cells.add(cell.equals(nullText) ? null : unescape(cell)));
    return new Line(bytes.rowLine(), cells);
  }

  @Override
  public long lineNumber() {
    return bytes.rowLine();
  }

  /**
   * Keeps the backslashes, since the text of NULL is matched with them. Returns whether the row has
   * another cell.
   */
  private boolean readCell(StringBuilder cell) throws IOException {
    for (int next = bytes.take(); next != delimiter; next = bytes.take()) {
      if (bytes.endsRow(next)) {
        return false;
      }
      cell.append((char) next);
      if (next == '\\' && bytes.peek() != RowBytes.END) {
        cell.append((char) bytes.take());
      }
    }
    return true;
  }

  private static String unescape(String cell) {
    return cell.indexOf('\\') < 0
        ? cell
        : ESCAPE.matcher(cell).replaceAll(escape -> Matcher.quoteReplacement(meaningOf(escape)));
  }

  private static String meaningOf(MatchResult escape) {
    if (escape.group(1) != null) {
      return Character.toString(Integer.parseInt(escape.group(1), 8) & 0xFF);
    }
    if (escape.group(2) != null) {
      return Character.toString(Integer.parseInt(escape.group(2), 16));
    }
    int control = "bfnrtv".indexOf(escape.group(3));
    return control < 0 ? escape.group(3) : "\b\f\n\r\t\013".substring(control, control + 1);
  }
}
