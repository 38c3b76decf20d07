package io.stowage.model.external;

import java.util.List;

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
   * @param settings the statements that give a transaction the source's own conventions
   * @param check a condition that fails if its transaction has read anything but that snapshot
   * @param callsFunctions whether any row may lead to further tables, so that the rows are proven
   *     right only once all have been read
   * @param instants the columns that hold a TIMESTAMPTZ there, or an array of them
   */
  record PostgresRows(
      String snapshot, String settings, String check, boolean callsFunctions, List<String> instants)
      implements ExternalFileFormat {}

  record Parquet() implements ExternalFileFormat {}

  /**
   * CSV as PostgreSQL's COPY writes it.
   *
   * @param header whether a file's first line names its columns
   */
  record Csv(char delimiter, char quote, char escape, String nullText, boolean header)
      implements ExternalFileFormat {}
}
