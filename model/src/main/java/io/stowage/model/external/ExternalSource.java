package io.stowage.model.external;

import java.util.List;

/**
 * What a worker needs to know of an external table, apart from which files to read.
 *
 * @param columns one for each of the table's fields
 */
public record ExternalSource(
    Location location, ExternalFileFormat format, List<ExternalColumn> columns) {
  public ExternalSource {
    columns = List.copyOf(columns);
  }
}
