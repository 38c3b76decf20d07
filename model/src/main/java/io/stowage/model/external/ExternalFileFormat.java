package io.stowage.model.external;

/** The format of external files. CSV is read by {@link CsvReadOptions}. */
public sealed interface ExternalFileFormat
    permits ExternalFileFormat.Parquet,
        ExternalFileFormat.Csv,
        ExternalFileFormat.JsonLines,
        ExternalFileFormat.PostgresRows,
        CsvReadOptions {
  ExternalFileFormat PARQUET = new Parquet();

  ExternalFileFormat JSON_LINES = new JsonLines();

  /** One JSON object on each line. It is only read. */
  record JsonLines() implements ExternalFileFormat {}

  /**
   * Rows of a PostgreSQL database. The version of each "file" is the FROM and WHERE that give its
   * rows.
   *
   * @param snapshot the name under which a transaction there has exported its snapshot
   */
  record PostgresRows(String snapshot) implements ExternalFileFormat {}

  record Parquet() implements ExternalFileFormat {}

  /**
   * CSV as PostgreSQL's COPY writes it.
   *
   * @param header whether a file's first line names its columns
   */
  record Csv(char delimiter, char quote, char escape, String nullText, boolean header)
      implements ExternalFileFormat {}
}
