package io.stowage.sql.statement;

import java.util.List;

/**
 * How COPY writes rows as text, with PostgreSQL's defaults filled in. Quotes and the three lists of
 * column names apply to CSV only.
 *
 * @param forceQuoteAll FORCE_QUOTE *
 */
public record CopyOptions(
    Format format,
    char delimiter,
    String nullText,
    boolean header,
    char quote,
    char escape,
    boolean forceQuoteAll,
    List<String> forceQuote,
    List<String> forceNotNull,
    List<String> forceNull) {
  /**
   * PostgreSQL's three formats, one of our own for {@code stowage import} and {@code export}, and
   * Parquet for a COPY to a URL.
   */
  public enum Format {
    TEXT,
    CSV,
    BINARY,
    BLOCKS,
    PARQUET
  }
}
