package io.stowage.protocol.engine;

import io.stowage.model.type.SqlTimeZone;
import java.util.List;

/**
 * The format in which a result's rows are encoded. The workers that hold the result encode it, so
 * that a coordinator only forwards bytes.
 */
public sealed interface ResultRowFormat {
  ResultRowFormat VALUES = new Values(SqlTimeZone.UTC.name());

  /** The name of the zone in which a TIMESTAMPTZ is written, or read if it names none. */
  String timeZone();

  /** A value for each field of each row, in PostgreSQL's text: the bodies of DataRow messages. */
  record Values(String timeZone) implements ResultRowFormat {}

  /**
   * The formats that COPY FROM also reads. In its input, the values are not preceded by lengths.
   */
  sealed interface Copy extends ResultRowFormat {}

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
      List<Integer> alwaysQuoted,
      String timeZone)
      implements Copy {
    public Lines {
      alwaysQuoted = List.copyOf(alwaysQuoted);
    }

    /** With times in UTC. */
    public Lines(
        boolean csv,
        char delimiter,
        char quote,
        char escape,
        String nullText,
        List<Integer> alwaysQuoted) {
      this(csv, delimiter, quote, escape, nullText, alwaysQuoted, SqlTimeZone.UTC.name());
    }
  }

  /** A value for each batch of rows: a block, as exchanges carry them. */
  record Blocks() implements Copy {
    @Override
    public String timeZone() {
      return SqlTimeZone.UTC.name();
    }
  }
}
