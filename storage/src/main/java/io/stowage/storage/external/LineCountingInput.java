package io.stowage.storage.external;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.DelimiterFinder;
import io.stowage.storage.encoding.ByteSink;
import java.io.IOException;
import java.io.InputStream;

/** A buffered text input that counts lines and limits the length of a row. */
final class LineCountingInput {
  static final int END = -1;

  /** No row is much longer, so input without line breaks cannot exhaust memory. */
  private final long mostRowBytes = RowSizeAndCancellationGuard.current().lineBytes();

  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private final LineEndings endings = new LineEndings();
  private long bufferOffset;
  private int position;
  private int limit;
  private long line = 1;
  private long rowLine = 1;
  private long rowOffset;

  /**
   * The lone carriage returns in the current row. Each ends a line if the row ends with one alone.
   */
  private int returns;

  LineCountingInput(InputStream input) {
    this.input = input;
  }

  /** Starts the next row, and returns whether there is one. */
  boolean startRow() throws IOException {
    rowLine = line;
    returns = 0;
    rowOffset = offset();
    return peek() != END;
  }

  /** The line where the row that was last begun starts. */
  long rowLine() {
    return rowLine;
  }

  /** The line of the next byte. */
  long line() {
    return line;
  }

  /** How many bytes precede the row that was last begun. */
  long rowOffset() {
    return rowOffset;
  }

  /** How many bytes have been taken. */
  long offset() {
    return bufferOffset + position;
  }

  /** Whether a byte that was just taken ends a row. It takes the second half of a CR LF. */
  boolean endsRow(int taken) throws IOException {
    if (taken != '\n' && taken != '\r') {
      return taken == END;
    }
    boolean returnAlone = taken == '\r' && peek() != '\n';
    endings.add(!returnAlone);
    if (returnAlone) {
      line += returns;
      returns = 0;
    } else if (taken == '\r') {
      take();
    }
    return true;
  }

  /** For a part of a longer text. */
  void startAfterLineFeed() {
    endings.add(true);
  }

  /**
   * Copies ordinary bytes up to the next special one or the end of the buffer, and then takes and
   * returns one more byte.
   */
  int takeAfterPlain(DelimiterFinder marks, ByteSink out) throws IOException {
    int end = marks.find(buffer, position, limit);
    out.put(buffer, position, end - position);
    position = end;
    return take();
  }

  int take() throws IOException {
    int next = peek();
    position += next == END ? 0 : 1;
    line += next == '\n' ? 1 : 0;
    returns += next == '\r' && peek() != '\n' ? 1 : 0;
    return next;
  }

  int peek() throws IOException {
    return position < limit || refill() ? buffer[position] & 0xFF : END;
  }

  private boolean refill() throws IOException {
    if (offset() - rowOffset > mostRowBytes) {
      throw RowSizeAndCancellationGuard.current().exceededBy("the row");
    }
    bufferOffset = offset();
    position = 0;
    limit = Math.max(input.read(buffer), 0);
    return limit > 0;
  }
}
