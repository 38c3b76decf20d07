package io.stowage.storage.external;

/**
 * How one CSV file divides its text into cells.
 *
 * @param quote {@link #NO_QUOTE} if no value is quoted
 * @param escape within quotes, what stands before a quote or before itself
 * @param trim whether the spaces around a value, outside any quotes, are dropped
 */
record CsvSyntax(char delimiter, char quote, char escape, boolean trim, String nullText) {
  /** No byte has this value. */
  static final char NO_QUOTE = '\u0100';

  CsvSyntax withEscape(char other) {
    return new CsvSyntax(delimiter, quote, other, trim, nullText);
  }

  CsvSyntax trimming() {
    return new CsvSyntax(delimiter, quote, escape, true, nullText);
  }

  /** The delimiter as it is written in an option. */
  String delimiterText() {
    return delimiter == '\t' ? "\\t" : String.valueOf(delimiter);
  }

  boolean needsQuotes(String text) {
    return text.chars().anyMatch(c -> c == delimiter || c == quote || c == '\n' || c == '\r');
  }
}
