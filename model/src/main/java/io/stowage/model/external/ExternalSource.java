package io.stowage.model.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What a worker needs to know of an external table, apart from which files to read.
 *
 * @param columns one for each of the table's fields
 * @param storedNames all the columns that planning has found in the files, whether or not the table
 *     has them. Without any, names are matched exactly.
 * @param sampled whether only some files have decided the columns. Any other that has one more has
 *     the job planned again, with all files.
 * @param isOfCopy whether a file that lacks one of the columns is an error, and gives no NULLs
 */
public record ExternalSource(
    Location location,
    ExternalFileFormat format,
    List<ExternalColumn> columns,
    List<String> storedNames,
    TextConventions conventions,
    boolean sampled,
    boolean isOfCopy) {
  public ExternalSource {
    columns = List.copyOf(columns);
    storedNames = List.copyOf(storedNames);
  }

  public ExternalSource(
      Location location, ExternalFileFormat format, List<ExternalColumn> columns) {
    this(location, format, columns, List.of(), TextConventions.NONE, false, false);
  }

  /** The stored names that a file with rows must have. Its folders and its URL give the others. */
  public List<String> requiredIn(ExternalFile file) {
    return IntStream.range(0, isOfCopy ? columns.size() : 0)
        .filter(column -> !file.constants().containsKey(column))
        .mapToObj(column -> columns.get(column).name())
        .toList();
  }

  /** Throws unless a file whose {@linkplain #respell names} these are has all that it must. */
  public void requireColumns(ExternalFile file, Collection<String> names) {
    List<String> missing = requiredIn(file).stream().filter(name -> !names.contains(name)).toList();
    if (!missing.isEmpty()) {
      throw new StowageException(
          SqlState.UNDEFINED_COLUMN,
          "%s has no column \"%s\"; it has %.200s. Mend the file, or list only the columns that every file has"
              .formatted(file.object().url(), missing.getFirst(), names));
    }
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
