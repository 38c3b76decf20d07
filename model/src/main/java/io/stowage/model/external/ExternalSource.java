package io.stowage.model.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;

/**
 * What a worker needs to know of an external table, apart from which files to read.
 *
 * @param columns one for each of the table's fields
 * @param storedNames all the columns that planning has found in the files, whether or not the table
 *     has them. Without any, names are matched exactly.
 * @param sampled whether only some files have decided the columns. Any other that has one more has
 *     the job planned again, with all files.
 */
public record ExternalSource(
    Location location,
    ExternalFileFormat format,
    List<ExternalColumn> columns,
    List<String> storedNames,
    TextConventions conventions,
    boolean sampled) {
  public ExternalSource {
    columns = List.copyOf(columns);
    storedNames = List.copyOf(storedNames);
  }

  public ExternalSource(
      Location location, ExternalFileFormat format, List<ExternalColumn> columns) {
    this(location, format, columns, List.of(), TextConventions.NONE, false);
  }

  /** The names of one file's columns, as {@link #columns} spells them. */
  public List<String> respell(String url, List<String> names) {
    if (names.equals(storedNames)) {
      return names;
    }
    List<String> respelled = new FileColumnNames(storedNames).respellFile(url, names);
    if (sampled && !storedNames.containsAll(respelled)) {
      throw new StowageException(
          SqlState.FALSE_FILE_CLAIM, url + " has a column that the sampled files lack");
    }
    return respelled;
  }
}
