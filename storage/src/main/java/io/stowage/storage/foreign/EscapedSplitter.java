package io.stowage.storage.foreign;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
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
  private static final int END = -1;
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);

  private final InputStream input;
  private final char delimiter;
  private final String nullText;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private long number;
  private int lineBytes;

  EscapedSplitter(InputStream input, Dialect.Escaped dialect) {
    this.input = input;
    this.delimiter = dialect.delimiter();
    this.nullText = Line.toCell(dialect.nullText());
  }

  @Override
  public @Nullable Line next() throws IOException {
    if (peek() == END) {
      return null;
    }
    number++;
    lineBytes = 0;
    List<String> raw = new ArrayList<>();
    int stop;
    do {
      StringBuilder cell = new StringBuilder();
      stop = readCell(cell);
      raw.add(cell.toString());
    } while (stop == delimiter);
    if (stop == '\r' && peek() == '\n') {
      take();
    }
    if (raw.size() == 1 && raw.getFirst().equals(Line.END_OF_DATA)) {
      return null;
    }
    List<@Nullable String> cells = new ArrayList<>(raw.size());
    raw.forEach(cell -> cells.add(cell.equals(nullText) ? null : unescape(cell)));
    return new Line(number, cells);
  }

  @Override
  public long lineNumber() {
    return number;
  }

  /** Keeps the backslashes, since the text of NULL is matched with them. Returns what ended it. */
  private int readCell(StringBuilder cell) throws IOException {
    for (int next = take(); ; next = take()) {
      if (next == delimiter || next == '\n' || next == '\r' || next == END) {
        return next;
      }
      cell.append((char) next);
      if (next == '\\' && peek() != END) {
        cell.append((char) take());
      }
    }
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

  private int take() throws IOException {
    if (++lineBytes > Line.MAX_BYTES) {
      throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the row is too long");
    }
    int next = peek();
    position += next == END ? 0 : 1;
    return next;
  }

  private int peek() throws IOException {
    if (position == limit) {
      position = 0;
      limit = Math.max(input.read(buffer), 0);
    }
    return position == limit ? END : buffer[position] & 0xFF;
  }
}
