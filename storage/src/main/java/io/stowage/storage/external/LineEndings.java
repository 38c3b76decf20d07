package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/**
 * Holds the rows of one text to one way of ending. A carriage return alone ends rows only in a text
 * in which no line feed does. Elsewhere it is a stray, and would make two rows of one.
 */
public final class LineEndings {
  private boolean sawLineFeed;
  private boolean sawReturnAlone;

  /** Notes the end of a row, and throws if it disagrees with an earlier one. */
  public void add(boolean hasLineFeed) {
    sawLineFeed |= hasLineFeed;
    sawReturnAlone |= !hasLineFeed;
    if (sawLineFeed && sawReturnAlone) {
      throw new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "a carriage return was found in the data, whose lines end with line feeds; quote it in CSV, or write it as \\r in text");
    }
  }
}
