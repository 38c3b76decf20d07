package io.stowage.storage.foreign;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.storage.store.DiskErrors;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of one named input, whose errors all say which line they come from. */
final class Lines implements AutoCloseable {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final String source;
  private final InputStream input;
  private final LineSplitter splitter;
  private long linesBefore;
  private boolean ended;

  Lines(String source, InputStream input, Dialect dialect, List<String> names) {
    this.source = source;
    this.input = input;
    this.splitter = LineSplitter.of(input, dialect, names);
  }

  /** Passes over the byte order mark that some programs start a file with. */
  static Lines open(Path file, Dialect dialect, List<String> names) {
    try {
      InputStream input = new BufferedInputStream(Files.newInputStream(file));
      input.mark(BYTE_ORDER_MARK.length);
      if (!Arrays.equals(input.readNBytes(BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
        input.reset();
      }
      return new Lines(file.toString(), input, dialect, names);
    } catch (IOException e) {
      throw DiskErrors.of("read " + file, e);
    }
  }

  void startAt(long firstLine) {
    linesBefore = firstLine - 1;
  }

  @Nullable Line next() {
    try {
      Line line = ended ? null : splitter.next();
      ended = line == null;
      return line;
    } catch (IOException e) {
      throw DiskErrors.of("read " + source, e);
    } catch (StowageException e) {
      throw blame("line " + (linesBefore + splitter.lineNumber()), e);
    }
  }

  /** The next row, which must have a cell for each of {@code names}. */
  @Nullable Line next(List<String> names) {
    Line line = next();
    if (line == null || line.cells().size() == names.size()) {
      return line;
    }
    String problem =
        line.cells().size() > names.size()
            ? "extra data after last expected column"
            : "missing data for column \"%s\"".formatted(names.get(line.cells().size()));
    throw blame(
        "line " + (linesBefore + line.number()),
        new StowageException(SqlState.BAD_COPY_FILE_FORMAT, problem));
  }

  StowageException blame(Line line, String column, StowageException cause) {
    return blame("line %d, column %s".formatted(linesBefore + line.number(), column), cause);
  }

  private StowageException blame(String place, StowageException cause) {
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
