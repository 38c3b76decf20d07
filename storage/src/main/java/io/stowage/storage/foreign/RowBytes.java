package io.stowage.storage.foreign;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InputStream;

/** The bytes of an input, one at a time, with a limit to those of a row and a count of lines. */
final class RowBytes {
  static final int END = -1;

  private final InputStream input;
  private final byte[] buffer = new byte[1 << 16];
  private int position;
  private int limit;
  private int rowBytes;
  private long line = 1;
  private long rowLine = 1;

  RowBytes(InputStream input) {
    this.input = input;
  }

  /** Whether there is another row. */
  boolean startRow() throws IOException {
    rowBytes = 0;
    rowLine = line;
    return peek() != END;
  }

  /** Where the row that was last begun starts. */
  long rowLine() {
    return rowLine;
  }

  /** Whether a byte that was just taken ends a row. It takes the second half of a CR LF. */
  boolean endsRow(int taken) throws IOException {
    if (taken == '\r' && peek() == '\n') {
      take();
    } else if (taken == '\r') {
      line++;
    }
    return taken == '\n' || taken == '\r' || taken == END;
  }

  int take() throws IOException {
    if (++rowBytes > Line.MAX_BYTES) {
      throw new StowageException(SqlState.PROGRAM_LIMIT_EXCEEDED, "the row is too long");
    }
    int next = peek();
    position += next == END ? 0 : 1;
    line += next == '\n' ? 1 : 0;
    return next;
  }

  int peek() throws IOException {
    if (position == limit) {
      position = 0;
      limit = Math.max(input.read(buffer), 0);
    }
    return position == limit ? END : buffer[position] & 0xFF;
  }
}
