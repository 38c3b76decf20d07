package io.stowage.storage.foreign;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits CSV as COPY does, which no library does: a quote opens or closes a quoted stretch anywhere
 * in a cell, and whether a cell had one decides if it can be NULL.
 */
final class CsvSplitter implements LineSplitter {
  private static final int MAX_CELLS = 1 << 14;

  private final RowBytes bytes;
  private final Dialect.Csv dialect;
  private final String nullText;
  private final BitSet forceNotNull = new BitSet();
  private final BitSet forceNull = new BitSet();
  private final StringBuilder cell = new StringBuilder();
  private boolean quoted;

  CsvSplitter(InputStream input, Dialect.Csv dialect, List<String> names) {
    this.bytes = new RowBytes(input);
    this.dialect = dialect;
    this.nullText = Line.toCell(dialect.nullText());
    for (int position = 0; position < names.size(); position++) {
      forceNotNull.set(position, dialect.forceNotNull().contains(names.get(position)));
      forceNull.set(position, dialect.forceNull().contains(names.get(position)));
    }
  }

  @Override
  public @Nullable Line next() throws IOException {
    if (!bytes.startRow()) {
      return null;
    }
    List<@Nullable String> cells = new ArrayList<>();
    for (boolean more = true; more; ) {
      if (cells.size() == MAX_CELLS) {
        throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the row has too many cells");
      }
      more = readCell();
      boolean mayBeNull = quoted ? forceNull.get(cells.size()) : !forceNotNull.get(cells.size());
      cells.add(mayBeNull && nullText.contentEquals(cell) ? null : cell.toString());
    }
    boolean endsData = cells.size() == 1 && !quoted && Line.END_OF_DATA.contentEquals(cell);
    return endsData ? null : new Line(bytes.rowLine(), cells);
  }

  @Override
  public long lineNumber() {
    return bytes.rowLine();
  }

  /** Returns whether the row has another. */
  private boolean readCell() throws IOException {
    cell.setLength(0);
    quoted = false;
    for (int next = bytes.take(); next != dialect.delimiter(); next = bytes.take()) {
      if (next == dialect.quote()) {
        quoted = true;
        readQuoted();
      } else if (bytes.endsRow(next)) {
        return false;
      } else {
        cell.append((char) next);
      }
    }
    return true;
  }

  private void readQuoted() throws IOException {
    while (true) {
      int next = bytes.take();
      if (next == RowBytes.END) {
        throw new StowageException(SqlState.BAD_COPY_FILE_FORMAT, "a quote is never closed");
      }
      if (next == dialect.escape() && (bytes.peek() == dialect.quote() || bytes.peek() == next)) {
        next = bytes.take();
      } else if (next == dialect.quote()) {
        return;
      }
      cell.append((char) next);
    }
  }
}
