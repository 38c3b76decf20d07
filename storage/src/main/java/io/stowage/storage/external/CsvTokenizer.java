package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DelimiterFinder;
import io.stowage.storage.encoding.ByteSink;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;

/**
 * Splits CSV exactly as PostgreSQL's COPY does, which no library offers: a quote opens or closes a
 * quoted section anywhere in a cell, and whether a cell had a quote decides if it can be NULL.
 */
final class CsvTokenizer implements LineTokenizer {
  private final LineCountingInput bytes;
  private final TextFileDialect.Csv dialect;
  private final DelimiterFinder outsideQuotes;
  private final DelimiterFinder withinQuotes;
  private final byte[] nullText;
  private final BitSet forceNotNull = new BitSet();
  private final BitSet forceNull = new BitSet();
  private boolean quoted;

  CsvTokenizer(LineCountingInput bytes, TextFileDialect.Csv dialect, List<String> names) {
    this.bytes = bytes;
    this.dialect = dialect;
    this.outsideQuotes = new DelimiterFinder(dialect.delimiter(), dialect.quote());
    this.withinQuotes = new DelimiterFinder(dialect.escape(), dialect.quote());
    this.nullText = dialect.nullText().getBytes(StandardCharsets.UTF_8);
    for (int position = 0; position < names.size(); position++) {
      forceNotNull.set(position, dialect.forceNotNull().contains(names.get(position)));
      forceNull.set(position, dialect.forceNull().contains(names.get(position)));
    }
  }

  @Override
  public boolean split(UnparsedCells cells) throws IOException {
    for (boolean more = true; more; ) {
      more = readCell(cells.sink());
      if (!more && !quoted && cells.openRowIsEndMark()) {
        return false;
      }
      cells.endCell(cells.openCellIs(nullText) && mayBeNull(cells.openWidth()));
    }
    return true;
  }

  private boolean mayBeNull(int position) {
    return quoted ? forceNull.get(position) : !forceNotNull.get(position);
  }

  /** Reads one cell, and returns whether the row has another. */
  private boolean readCell(ByteSink cell) throws IOException {
    quoted = false;
    while (true) {
      int next = bytes.takeAfterPlain(outsideQuotes, cell);
      if (next == dialect.delimiter()) {
        return true;
      } else if (next == dialect.quote()) {
        quoted = true;
        readQuoted(cell);
      } else if (bytes.endsRow(next)) {
        return false;
      } else {
        cell.putByte(next);
      }
    }
  }

  private void readQuoted(ByteSink cell) throws IOException {
    while (true) {
      int next = bytes.takeAfterPlain(withinQuotes, cell);
      if (next == LineCountingInput.END) {
        throw new StowageException(SqlState.BAD_COPY_FILE_FORMAT, "a quote is never closed");
      }
      if (next == dialect.escape() && (bytes.peek() == dialect.quote() || bytes.peek() == next)) {
        next = bytes.take();
      } else if (next == dialect.quote()) {
        return;
      }
      cell.putByte(next);
    }
  }
}
