package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DelimiterFinder;
import io.stowage.storage.encoding.ByteSink;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * Splits CSV as spreadsheets and RFC 4180 have it. Unlike in COPY, a quote opens a value only at
 * its start, so the inch mark in {@code pipe 12" steel} is text. Anything but spaces after a
 * closing quote is an error, since it shows that some quote was misunderstood.
 */
final class CsvFileTokenizer implements LineTokenizer {
  private final LineCountingInput bytes;
  private final char delimiter;
  private final char quote;
  private final char escape;
  private final boolean trim;
  private final DelimiterFinder outsideQuotes;
  private final DelimiterFinder withinQuotes;
  private final byte[] nullText;
  private final boolean joinsReturns;
  private final boolean doubtsInnerQuotes;
  private boolean quoted;
  private int quotedCells;
  private boolean isMisquoted;
  private boolean hasInnerQuote;

  CsvFileTokenizer(LineCountingInput bytes, CsvSyntax syntax, boolean joinsReturns) {
    this(bytes, syntax, joinsReturns, false);
  }

  /**
   * Creates a tokenizer.
   *
   * @param joinsReturns whether CR CR LF, which programs on Windows write by mistake, is one line
   *     end. That hides blank lines between lone carriage returns.
   * @param isOfCopy whether to refuse the quotes that PostgreSQL's COPY would read otherwise
   */
  CsvFileTokenizer(
      LineCountingInput bytes, CsvSyntax syntax, boolean joinsReturns, boolean isOfCopy) {
    this.bytes = bytes;
    this.delimiter = syntax.delimiter();
    this.quote = syntax.quote();
    this.escape = syntax.escape();
    this.trim = syntax.trim();
    this.doubtsInnerQuotes = isOfCopy && quote != CsvSyntax.NO_QUOTE;
    this.outsideQuotes = new DelimiterFinder(delimiter, doubtsInnerQuotes ? quote : delimiter);
    this.withinQuotes = new DelimiterFinder(escape, quote);
    this.nullText = syntax.nullText().getBytes(StandardCharsets.UTF_8);
    this.joinsReturns = joinsReturns;
  }

  @Override
  public boolean split(UnparsedCells cells) throws IOException {
    quotedCells = 0;
    isMisquoted = false;
    hasInnerQuote = false;
    for (boolean more = true; more; ) {
      more = readCell(cells.sink());
      if (!more && !quoted && cells.openRowIsEndMark()) {
        return false;
      }
      cells.endCell(!quoted && cells.openCellIs(nullText));
    }
    return true;
  }

  /** Whether the last row could not be split because of its quotes. */
  boolean isMisquoted() {
    return isMisquoted;
  }

  /** Call it once the row is split, so that a refusal knows where the next one starts. */
  void requireOneReading() {
    if (hasInnerQuote && doubtsInnerQuotes) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "a quote stands within a value, where it may be text or open a quoted part; quote the whole value, or if quotes are ordinary text say QUOTE '', or insert from read_csv");
    }
  }

  boolean rowHasQuotes() {
    return quotedCells > 0;
  }

  int quotedCells() {
    return quotedCells;
  }

  /** Reads one cell, and returns whether the row has another. */
  private boolean readCell(ByteSink cell) throws IOException {
    if (trim) {
      skipSpaces();
    }
    quoted = bytes.peek() == quote;
    if (quoted) {
      return readQuoted(cell);
    }
    int start = cell.size();
    int next = bytes.takeAfterPlain(outsideQuotes, cell);
    while (next != delimiter && !endsRow(next)) {
      hasInnerQuote |= next == quote;
      cell.putByte(next);
      next = bytes.takeAfterPlain(outsideQuotes, cell);
    }
    while (trim && cell.size() > start && cell.array()[cell.size() - 1] == ' ') {
      cell.truncate(cell.size() - 1);
    }
    return next == delimiter;
  }

  private boolean readQuoted(ByteSink cell) throws IOException {
    quotedCells++;
    bytes.take();
    while (true) {
      int next = bytes.takeAfterPlain(withinQuotes, cell);
      if (next == LineCountingInput.END) {
        throw misquoted("a quote is never closed");
      }
      if ((next == escape || next == quote) && (bytes.peek() == quote || bytes.peek() == next)) {
        next = bytes.take();
      } else if (next == quote) {
        break;
      }
      cell.putByte(next);
    }
    if (trim || !doubtsInnerQuotes) {
      skipSpaces();
    }
    int next = bytes.take();
    if (next != delimiter && !endsRow(next)) {
      throw misquoted("a quoted value goes on after its closing quote");
    }
    return next == delimiter;
  }

  private boolean endsRow(int taken) throws IOException {
    while (taken == '\r' && joinsReturns && bytes.peek() == '\r') {
      bytes.take();
    }
    return bytes.endsRow(taken);
  }

  private void skipSpaces() throws IOException {
    while (bytes.peek() == ' ' && delimiter != ' ') {
      bytes.take();
    }
  }

  private StowageException misquoted(String problem) {
    isMisquoted = true;
    return new StowageException(
        SqlState.BAD_COPY_FILE_FORMAT,
        problem
            + (escape == quote
                ? "; if a backslash stands before quotes within values, use escape => '\\'"
                : "; if quotes within values are doubled, use escape => '%s'".formatted(quote))
            + ", and if quotes are ordinary text, quote => ''");
  }
}
