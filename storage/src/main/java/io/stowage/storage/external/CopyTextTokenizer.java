package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DelimiterFinder;
import io.stowage.storage.encoding.ByteSink;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits COPY's text format, which no CSV library reads. */
final class CopyTextTokenizer implements LineTokenizer {
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2})|(.))", Pattern.DOTALL);

  private final LineCountingInput bytes;
  private final char delimiter;
  private final DelimiterFinder marks;
  private final byte[] nullText;
  private boolean escaped;
  private boolean sawEndMark;

  CopyTextTokenizer(LineCountingInput bytes, TextFileDialect.Escaped dialect) {
    this.bytes = bytes;
    this.delimiter = dialect.delimiter();
    this.marks = new DelimiterFinder(delimiter, '\\');
    this.nullText = dialect.nullText().getBytes(StandardCharsets.UTF_8);
  }

  @Override
  public boolean split(UnparsedCells cells) throws IOException {
    for (boolean more = true; more; ) {
      more = readCell(cells.sink());
      if (!more && cells.openRowIsEndMark()) {
        return false;
      }
      boolean isNull = cells.openCellIs(nullText);
      if (sawEndMark && !isNull) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT, "the end-of-copy marker \\. is not alone on its line");
      }
      if (escaped && !isNull) {
        unescape(cells.sink(), cells.openStart());
      }
      cells.endCell(isNull);
    }
    return true;
  }

  /**
   * Keeps the backslashes, since the text of NULL is matched with them. Returns whether the row has
   * another cell.
   */
  private boolean readCell(ByteSink cell) throws IOException {
    escaped = false;
    sawEndMark = false;
    while (true) {
      int next = bytes.takeAfterPlain(marks, cell);
      if (next == delimiter || bytes.endsRow(next)) {
        return next == delimiter;
      }
      if (next == '\\' && bytes.peek() == LineCountingInput.END) {
        // As in PostgreSQL, a backslash that has nothing to escape is dropped.
        continue;
      }
      cell.putByte(next);
      if (next == '\\') {
        escaped = true;
        sawEndMark |= bytes.peek() == '.' && delimiter != '.';
        cell.putByte(bytes.take());
      }
    }
  }

  /**
   * Works on a string with one char per byte, because an escape may give only a part of a UTF-8
   * character.
   */
  private static void unescape(ByteSink cell, int start) {
    String raw = new String(cell.array(), start, cell.size() - start, StandardCharsets.ISO_8859_1);
    cell.truncate(start);
    cell.put(
        ESCAPE
            .matcher(raw)
            .replaceAll(escape -> Matcher.quoteReplacement(meaningOf(escape)))
            .getBytes(StandardCharsets.ISO_8859_1));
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
