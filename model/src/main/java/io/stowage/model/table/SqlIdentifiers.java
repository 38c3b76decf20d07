package io.stowage.model.table;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** Writes names into SQL statements. */
public final class SqlIdentifiers {
  /** The most characters of a new name. */
  public static final int LONGEST_NAME = 1024;

  private SqlIdentifiers() {}

  /** Always adds quotes, since a name may be a keyword. */
  public static String quote(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** The catalog's name of a table or view, with its schema unless that is public. */
  public static String quoteTable(String name) {
    return quote(name).replace(".", "\".\"");
  }

  public static StowageException tooLong(String name) {
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the name \"%.20s...\" has more than %d characters; shorten it"
            .formatted(name, LONGEST_NAME));
  }

  /** A text as a constant. */
  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
