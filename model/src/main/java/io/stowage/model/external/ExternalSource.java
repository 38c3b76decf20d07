package io.stowage.model.external;

import java.util.List;
import java.util.Map;

/**
 * What a worker needs to know of an external table, apart from which files to read.
 *
 * @param columns one for each of the table's fields
 * @param storedNames all the columns that planning has found in the files, whether or not the table
 *     has them. Without any, names are matched exactly.
 * @param conventions for CSV, by the stored name of a column of numbers or dates
 */
public record ExternalSource(
    Location location,
    ExternalFileFormat format,
    List<ExternalColumn> columns,
    List<String> storedNames,
    Map<String, ValueConvention> conventions) {
  public ExternalSource {
    columns = List.copyOf(columns);
    storedNames = List.copyOf(storedNames);
    conventions = Map.copyOf(conventions);
  }

  public ExternalSource(
      Location location, ExternalFileFormat format, List<ExternalColumn> columns) {
    this(location, format, columns, List.of(), Map.of());
  }

  /** The names of one file's columns, as {@link #columns} spells them. */
  public List<String> respell(String url, List<String> names) {
    return names.equals(storedNames)
        ? names
        : new FileColumnNames(storedNames).respellFile(url, names);
  }
}
