package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.disk.DiskErrors;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one named text input as rows of cells. Every error names the line that it comes from. */
final class DelimitedLineReader implements AutoCloseable {
  private final String source;
  private final InputStream input;
  private final List<String> names;
  private final LineCountingInput bytes;
  private final LineTokenizer splitter;
  private UnparsedCells previous = new UnparsedCells();
  private long linesBefore;
  private boolean ended;

  /**
   * An error that is held back until the rows before it have been returned, because one of them may
   * have an error too.
   */
  private @Nullable StowageException failure;

  DelimitedLineReader(
      String source, InputStream input, TextFileDialect dialect, List<String> names) {
    this.source = source;
    this.input = input;
    this.names = names;
    this.bytes = new LineCountingInput(input);
    this.splitter = LineTokenizer.of(bytes, dialect, names);
  }

  void startAt(long firstLine) {
    linesBefore = firstLine - 1;
  }

  /** Passes over one row of any width. */
  void header() {
    var _ = split(new UnparsedCells());
  }

  /** The next rows, each with a cell for each name; or null at the end. */
  @Nullable UnparsedCells next() {
    UnparsedCells cells = previous.successor();
    previous = cells;
    try {
      while (failure == null && !cells.isFull() && split(cells)) {
        requireWidth(cells.openWidth());
        cells.endRow(line());
      }
    } catch (StowageException e) {
      failure = e;
    }
    if (cells.rows() == 0 && failure != null) {
      throw failure;
    }
    return cells.rows() == 0 ? null : cells;
  }

  private boolean split(UnparsedCells cells) {
    try {
      ended = ended || !bytes.startRow() || !splitter.split(cells);
      return !ended;
    } catch (IOException e) {
      throw DiskErrors.of("read " + source, e);
    } catch (StowageException e) {
      throw withLocation("line " + line(), e);
    }
  }

  private void requireWidth(int width) {
    if (width != names.size()) {
      String problem =
          width > names.size()
              ? "extra data after last expected column"
              : "missing data for column \"%s\"".formatted(names.get(width));
      throw withLocation(
          "line " + line(), new StowageException(SqlState.BAD_COPY_FILE_FORMAT, problem));
    }
  }

  private long line() {
    return linesBefore + bytes.rowLine();
  }

  /** Adds a cell's line and column to an error. It may be called from any thread. */
  StowageException withLocation(UnparsedCells cells, int cell, StowageException cause) {
    int width = names.size();
    return withLocation(
        "line %d, column %s".formatted(cells.line(cell / width), names.get(cell % width)), cause);
  }

  private StowageException withLocation(String place, StowageException cause) {
    return new StowageException(
        cause.state(), "%s, %s: %s".formatted(source, place, cause.getMessage()), cause);
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw DiskErrors.of("close " + source, e);
    }
  }
}
