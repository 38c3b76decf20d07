package io.stowage.protocol.engine;

import java.util.List;

/** How a result is written. Its holders write it, so that a coordinator only passes it on. */
public sealed interface RowForm {
  RowForm VALUES = new Values();

  /** A value for each field of each row, in PostgreSQL's text: the bodies of DataRow messages. */
  record Values() implements RowForm {}

  /** The forms that COPY reads too. Its input has no lengths between the values. */
  sealed interface Copy extends RowForm {}

  /**
   * A value for each row: its line of COPY, with the newline.
   *
   * @param csv if not, the format is COPY's text, with backslash escapes
   * @param alwaysQuoted the positions of the fields that FORCE_QUOTE names
   */
  record Lines(
      boolean csv,
      char delimiter,
      char quote,
      char escape,
      String nullText,
      List<Integer> alwaysQuoted)
      implements Copy {
    public Lines {
      alwaysQuoted = List.copyOf(alwaysQuoted);
    }
  }

  /** A value for each batch of rows: a block, as exchanges carry them. */
  record Blocks() implements Copy {}
}
