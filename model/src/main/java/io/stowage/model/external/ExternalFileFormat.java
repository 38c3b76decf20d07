package io.stowage.model.external;

/** The format of external files. CSV is read by {@link CsvReadOptions}. */
public sealed interface ExternalFileFormat
    permits ExternalFileFormat.Parquet,
        ExternalFileFormat.Csv,
        ExternalFileFormat.JsonLines,
        CsvReadOptions {
  ExternalFileFormat PARQUET = new Parquet();

  ExternalFileFormat JSON_LINES = new JsonLines();

  /** One JSON object on each line. It is only read. */
  record JsonLines() implements ExternalFileFormat {}

  record Parquet() implements ExternalFileFormat {}

  /**
   * CSV as PostgreSQL's COPY writes it.
   *
   * @param header whether a file's first line names its columns
   */
  record Csv(char delimiter, char quote, char escape, String nullText, boolean header)
      implements ExternalFileFormat {}
}
