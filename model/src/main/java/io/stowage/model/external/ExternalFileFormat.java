package io.stowage.model.external;

/** The format of external files. */
public sealed interface ExternalFileFormat {
  ExternalFileFormat PARQUET = new Parquet();

  record Parquet() implements ExternalFileFormat {}

  /**
   * CSV as PostgreSQL's COPY has it.
   *
   * @param header whether a file's first line names its columns. Without one, they are named {@code
   *     column1}, {@code column2} and so on.
   */
  record Csv(char delimiter, char quote, char escape, String nullText, boolean header)
      implements ExternalFileFormat {}
}
