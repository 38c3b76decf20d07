package io.stowage.storage.external;

import java.util.Set;

/** How rows are written as lines of text, in the terms of PostgreSQL's COPY. */
public sealed interface TextFileDialect {
  /** Whether the first line names the columns. */
  boolean header();

  /**
   * Fields may be quoted. Only an unquoted {@code nullText} is NULL.
   *
   * @param escape within quotes, what stands before a quote or before itself
   * @param forceNotNull the fields, by name, in which {@code nullText} is not NULL either
   * @param forceNull the fields in which a quoted one is NULL too
   */
  record Csv(
      char delimiter,
      char quote,
      char escape,
      String nullText,
      boolean header,
      Set<String> forceNotNull,
      Set<String> forceNull)
      implements TextFileDialect {
    public Csv {
      forceNotNull = Set.copyOf(forceNotNull);
      forceNull = Set.copyOf(forceNull);
    }

    public static Csv standard(boolean header) {
      return new Csv(',', '"', '"', "", header, Set.of(), Set.of());
    }
  }

  /** COPY's own text format, with backslashes in place of quotes. */
  record Escaped(char delimiter, String nullText, boolean header) implements TextFileDialect {}
}
