package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.CsvReadOptions;
import io.stowage.storage.disk.DiskErrors;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a CSV file as rows of cells, without its blank lines and repeated headers. Every
 * rule but that for totals looks at one line, so it holds wherever a range begins.
 */
final class CsvRowReader implements AutoCloseable {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final String url;
  private final InputStream input;
  private final CsvLayout layout;
  private final CsvReadOptions options;
  private final int columns;

  private final boolean mayBeSpreadsheet;
  private final boolean endsFile;
  private final long linesBefore;
  private final byte[] firstName;

  /** A file that was appended to another brings its byte order mark along. */
  private final byte[] markedName;

  private final byte[] markedQuotedName;
  private final LineCountingInput bytes;
  private final CsvFileTokenizer tokenizer;

  private UnparsedCells previous = new UnparsedCells();

  private final Set<String> notes = new LinkedHashSet<>();
  private final CsvBadLines badLines;

  /** Those of the last rows, if any may be set aside. */
  private final List<CsvBadLines.RowPlace> places = new ArrayList<>();

  private @Nullable StowageException blamed;
  private int blamedRow;

  /** Whether the current row has been read to its end. */
  private boolean isSplit;

  /** That of the last row with a value so far, if it is labelled as a total; else 0. */
  private long lineOfTotal;

  private boolean ended;
  private boolean hasSeenBreakInRow;

  /** Creates a reader of text that starts with a row, and that it closes. */
  CsvRowReader(
      String url,
      InputStream input,
      CsvLayout layout,
      CsvReadOptions options,
      boolean startsFile,
      boolean endsFile) {
    this.url = url;
    this.input = input;
    this.badLines = new CsvBadLines(url, options.maxBadLines());
    this.layout = layout;
    this.options = options;
    this.columns = layout.names().size();
    this.mayBeSpreadsheet =
        options.emptyRows().isEmpty() && !options.deniesHeader() && !layout.isWrittenByCopy();
    this.endsFile = endsFile;
    this.linesBefore = layout.rowsLine() - 1;
    String name = layout.header().stream().findFirst().orElse("");
    char quote = layout.syntax().quote();
    this.firstName = name.getBytes(StandardCharsets.UTF_8);
    this.markedName = (BYTE_ORDER_MARK + name).getBytes(StandardCharsets.UTF_8);
    this.markedQuotedName =
        (BYTE_ORDER_MARK + quote + name + quote).getBytes(StandardCharsets.UTF_8);
    this.bytes = new LineCountingInput(input);
    this.tokenizer =
        new CsvFileTokenizer(bytes, layout.syntax(), layout.width() != 1, options.isOfCopy());
    if (!startsFile) {
      bytes.startAfterLineFeed();
    }
  }

  CsvLayout layout() {
    return layout;
  }

  /**
   * The next rows, each with a cell for each name; or null at the end. There may be none while many
   * {@link #badLines} wait to be taken.
   */
  @Nullable UnparsedCells next() {
    if (ended) {
      return null;
    }
    UnparsedCells cells = previous.successor();
    places.clear();
    while (!ended && !cells.isFull() && !badLines.isFull()) {
      try {
        ended = !split(cells);
        if (!ended && isRow(cells)) {
          endRow(cells);
        }
      } catch (StowageException e) {
        setAsideOpenRow(e);
      }
      cells.dropOpenRow();
    }
    if (endsFile && layout.doubtsTotals()) {
      requireNoTotalAtEnd(cells);
    }
    if (cells.rows() > 0) {
      previous = cells;
    }
    return cells.rows() > 0 || !ended ? cells : null;
  }

  /** Rows of only NULLs may follow a total. */
  private void requireNoTotalAtEnd(UnparsedCells cells) {
    int last = cells.rows() - 1;
    while (last >= 0 && cells.start(last * columns) == cells.end((last + 1) * columns - 1)) {
      last--;
    }
    if (last >= 0) {
      lineOfTotal =
          CsvTotalsLabel.isIn(cells, last, columns)
                  && !CsvTotalsLabel.isUsualValue(cells, last, columns, previous)
              ? cells.line(last)
              : 0;
    }
    if (ended && lineOfTotal > 0) {
      throw CsvErrors.format(
          url,
          lineOfTotal,
          "it is labelled as a row of totals; leave it out with skip_footer => %d, or keep it with skip_footer => 0"
              .formatted(options.skipFooter().orElse(0) + 1));
    }
  }

  private void endRow(UnparsedCells cells) {
    cells.endRow(line());
    hasSeenBreakInRow |= bytes.line() > bytes.rowLine() + 1;
    if (badLines.areAllowed()) {
      places.add(placeOfRow());
    }
  }

  private CsvBadLines.RowPlace placeOfRow() {
    return new CsvBadLines.RowPlace(line(), bytes.rowOffset(), bytes.offset());
  }

  /** If a wrong quote has swallowed a line break, nobody can tell where the next row starts. */
  private void setAsideOpenRow(StowageException error) {
    if (!badLines.areAllowed()
        || error.state() != SqlState.BAD_COPY_FILE_FORMAT
        || !(isSplit || (tokenizer.isMisquoted() && bytes.line() == bytes.rowLine()))) {
      throw error;
    }
    try {
      while (!isSplit) {
        isSplit = bytes.endsRow(bytes.take());
      }
    } catch (IOException e) {
      throw DiskErrors.of("read " + url, e);
    }
    badLines.add(placeOfRow(), error);
  }

  /** The same rows, but for the one that an error of {@link #withLocation} is about. */
  UnparsedCells setAside(UnparsedCells cells, StowageException error) {
    if (!badLines.areAllowed() || !error.equals(blamed)) {
      throw error;
    }
    badLines.add(places.remove(blamedRow), error);
    return cells.withoutRow(blamedRow, columns);
  }

  CsvBadLines badLines() {
    return badLines;
  }

  private boolean split(UnparsedCells cells) {
    try {
      isSplit = false;
      if (!bytes.startRow()) {
        return false;
      }
      isSplit = tokenizer.split(cells);
      if (isSplit) {
        tokenizer.requireOneReading();
        return true;
      }
      if (!endsFile || bytes.peek() != LineCountingInput.END) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "the file goes on after a line of just \\. which ends the data for COPY; quote that value");
      }
      return false;
    } catch (IOException e) {
      throw DiskErrors.of("read " + url, e);
    } catch (StowageException e) {
      throw CsvErrors.at(url, line(), e);
    }
  }

  private boolean isRow(UnparsedCells cells) {
    int width = cells.openWidth();
    boolean mayBePassedOver = !options.isOfCopy() || !layout.keepsEmptyRows();
    if (mayBePassedOver && layout.passesOver(cells, tokenizer.rowHasQuotes())) {
      if (width == layout.width()) {
        notes.add(
            "lines of only delimiters are passed over; empty_rows => true reads them as NULLs");
      }
      return false;
    }
    if (width > 1 && cells.openRowIsEmpty() && !tokenizer.rowHasQuotes() && mayBeSpreadsheet) {
      notes.add("lines of only delimiters are rows of NULLs; empty_rows => false passes over them");
    }
    if (!options.isOfCopy() && hasHeadersTexts(cells) && repeatsHeader()) {
      notes.add("lines that repeat the header are passed over");
      return false;
    }
    if (width != layout.width() || (width > columns && !cells.openRowIsBlankFrom(columns))) {
      throw wrongWidth(cells);
    }
    cells.truncateOpenRow(columns);
    return true;
  }

  /**
   * Files that were joined into one have their headers among the rows. COPY sets a row with the
   * same texts apart by quoting one more of them, but among numbers that may be a header as well.
   */
  private boolean repeatsHeader() {
    boolean isSetApart = tokenizer.quotedCells() == layout.quotedNames() + 1;
    if (isSetApart ? layout.isAboveValues() : layout.doubtsRepeats()) {
      throw doubtfulRepeat();
    }
    return !isSetApart;
  }

  private boolean hasHeadersTexts(UnparsedCells cells) {
    List<String> header = layout.header();
    int first = cells.openRow();
    return !header.isEmpty()
        && (cellIs(cells, first, firstName)
            || cellIs(cells, first, markedName)
            || cellIs(cells, first, markedQuotedName))
        && cells.openWidth() >= header.size()
        && IntStream.range(1, header.size())
            .allMatch(c -> cells.string(first + c).equals(header.get(c)));
  }

  private static boolean cellIs(UnparsedCells cells, int cell, byte[] text) {
    return cells.end(cell) - cells.start(cell) == text.length
        && Arrays.equals(cells.bytes(), cells.start(cell), cells.end(cell), text, 0, text.length);
  }

  private StowageException wrongWidth(UnparsedCells cells) {
    int width = cells.openWidth();
    if (width == 1 && cells.openRowIsEmpty()) {
      return CsvErrors.format(
          url, line(), "it is empty; delete it, or pass over empty rows with EMPTY_ROWS false");
    }
    String problem =
        width == layout.width()
            ? "it has a value in a column that has no name, and no values in the first rows; name that column in the header"
            : "it has %d values where %d are expected, and starts with \"%.30s\"; %s"
                .formatted(
                    width,
                    layout.width(),
                    cells.string(cells.openRow()),
                    width > layout.width()
                        ? "put quotes around a value that has the delimiter '%s', or name another with delimiter => ';'"
                            .formatted(layout.syntax().delimiterText())
                        : "add the missing values, or, if it is a remark below the table, leave out the last lines, as with skip_footer => 1");
    return CsvErrors.format(url, line(), problem);
  }

  private StowageException doubtfulRepeat() {
    return CsvErrors.format(
        url,
        line(),
        "it may be a row, or repeat the header; keep such rows with header => false, skip => %d, or delete the repeated headers"
            .formatted(linesBefore));
  }

  private long line() {
    return linesBefore + bytes.rowLine();
  }

  /** The bytes of the rows that have been read. */
  long offset() {
    return bytes.offset();
  }

  boolean hasSeenBreakInRow() {
    return hasSeenBreakInRow;
  }

  /** The sorts of lines that have been passed over, for the user. */
  List<String> notes() {
    return List.copyOf(notes);
  }

  boolean hasEnded() {
    return ended;
  }

  /** Throws if a cell is not text in the file's encoding. */
  void check(UnparsedCells cells, int cell) {
    try {
      cells.check(cell);
    } catch (StowageException e) {
      throw withLocation(cells, cell, CsvErrors.encoding(options.encoding(), e));
    }
  }

  StowageException withLocation(UnparsedCells cells, int cell, StowageException cause) {
    blamedRow = cell / columns;
    blamed = CsvErrors.at(url, cells.line(blamedRow), layout.names().get(cell % columns), cause);
    return blamed;
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw DiskErrors.of("close " + url, e);
    }
  }
}
