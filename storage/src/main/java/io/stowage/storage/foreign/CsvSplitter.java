package io.stowage.storage.foreign;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** FastCSV finds the cells; this adds PostgreSQL's rules for which of them are NULL. */
final class CsvSplitter implements LineSplitter {
  private static final int MAX_CELLS = 1 << 14;

  private final Cells cells;
  private final Iterator<Line> lines;

  CsvSplitter(InputStream input, Dialect.Csv dialect, List<String> names) {
    cells = new Cells(dialect, names);
    lines =
        CsvReader.builder()
            .fieldSeparator(dialect.delimiter())
            .quoteCharacter(dialect.quote())
            .skipEmptyLines(false)
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(Line.MAX_BYTES)
            .build(cells, input, StandardCharsets.ISO_8859_1)
            .iterator();
  }

  @Override
  public @Nullable Line next() throws IOException {
    try {
      return lines.hasNext() && !cells.endsData() ? lines.next() : null;
    } catch (UncheckedIOException e) {
      throw e.getCause();
    } catch (CsvParseException e) {
      Throwable reason = Objects.requireNonNullElse(e.getCause(), e);
      throw reason instanceof StowageException ours
          ? ours
          : new StowageException(
              SqlState.BAD_COPY_FILE_FORMAT, "malformed CSV: " + reason.getMessage(), e);
    }
  }

  @Override
  public long lineNumber() {
    return cells.number;
  }

  private static final class Cells extends CsvCallbackHandler<Line> {
    private final String nullText;
    private final BitSet forceNotNull = new BitSet();
    private final BitSet forceNull = new BitSet();
    private List<@Nullable String> row = new ArrayList<>();
    private long number = 1;
    private long bytes;
    private boolean lastQuoted;

    Cells(Dialect.Csv dialect, List<String> names) {
      nullText = Line.toCell(dialect.nullText());
      for (int cell = 0; cell < names.size(); cell++) {
        forceNotNull.set(cell, dialect.forceNotNull().contains(names.get(cell)));
        forceNull.set(cell, dialect.forceNull().contains(names.get(cell)));
      }
    }

    boolean endsData() {
      return row.size() == 1 && !lastQuoted && Line.END_OF_DATA.equals(row.getFirst());
    }

    @Override
    protected void beginRecord(long startingLine) {
      number = startingLine;
      bytes = 0;
      row = new ArrayList<>(row.size());
    }

    @Override
    protected void addField(char[] buffer, int offset, int length, boolean quoted) {
      bytes += length;
      if (bytes > Line.MAX_BYTES || row.size() == MAX_CELLS) {
        throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the row is too long");
      }
      String cell = new String(buffer, offset, length);
      boolean mayBeNull = quoted ? forceNull.get(row.size()) : !forceNotNull.get(row.size());
      row.add(mayBeNull && cell.equals(nullText) ? null : cell);
      lastQuoted = quoted;
    }

    /** An empty line is a row of one empty cell. */
    @Override
    protected void setEmpty() {
      addField(new char[0], 0, 0, false);
    }

    @Override
    protected void setComment(char[] buffer, int offset, int length) {
      throw new IllegalStateException("comments are turned off");
    }

    @Override
    protected RecordType getRecordType() {
      return RecordType.DATA;
    }

    @Override
    protected int getFieldCount() {
      return row.size();
    }

    @Override
    protected Line buildRecord() {
      return new Line(number, row);
    }
  }
}
