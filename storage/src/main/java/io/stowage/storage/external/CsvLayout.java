package io.stowage.storage.external;

import java.util.List;

/**
 * Where the rows of one CSV file are, and how they are written.
 *
 * @param names of the columns; none if the file has no text
 * @param width the cells of each line. Those after the named ones must be empty.
 * @param rowsOffset the bytes of UTF-8 before the first row
 * @param rowsLine the number of the line that starts there
 * @param header the header's cells as they are written, unless a line with these is a row
 * @param quotedNames how many of them have quotes
 * @param doubtsRepeats whether such a line may be a row as well, and so is an error
 * @param isAboveValues whether the header has a name above numbers or dates
 * @param keepsEmptyRows whether a line of nothing but delimiters is a row
 * @param doubtsTotals whether a last row that is labelled as a total is an error
 * @param notes what was decided without being told, for the user
 */
record CsvLayout(
    CsvSyntax syntax,
    List<String> names,
    boolean hasHeader,
    int width,
    long rowsOffset,
    long rowsLine,
    List<String> header,
    int quotedNames,
    boolean doubtsRepeats,
    boolean isAboveValues,
    boolean keepsEmptyRows,
    boolean doubtsTotals,
    boolean isWrittenByCopy,
    List<String> notes) {
  /**
   * The delimiter, as far as it says anything about the decimal mark. COPY always writes points.
   */
  char tellingDelimiter() {
    return isWrittenByCopy ? ',' : syntax.delimiter();
  }

  /** COPY writes no marker of NULL unless it is told to, so its {@code NA} was a text. */
  boolean mayHaveMarkers() {
    return !isWrittenByCopy;
  }

  /**
   * Whether the open row is an empty line. In a file of one column, a blank line is a NULL. In a
   * line of the right shape, spaces are data.
   */
  boolean passesOver(UnparsedCells cells, boolean hasQuotes) {
    if (width == 1 || hasQuotes) {
      return false;
    }
    return cells.openWidth() == width
        ? !keepsEmptyRows && cells.openRowIsEmpty()
        : cells.openRowIsBlankFrom(0);
  }

  CsvLayout withRowsAfter(long bytes, long lines) {
    return new CsvLayout(
        syntax,
        names,
        hasHeader,
        width,
        rowsOffset + bytes,
        rowsLine + lines,
        header,
        quotedNames,
        doubtsRepeats,
        isAboveValues,
        keepsEmptyRows,
        doubtsTotals,
        isWrittenByCopy,
        notes);
  }
}
