package io.stowage.catalog.reply;

import io.stowage.model.table.FileSelection;
import java.util.List;

/**
 * The place in one version of a table at which the next page of its files begins.
 *
 * @param key the table's {@linkplain StorageKeys key}
 * @param version its number in the catalog's sequence
 * @param layouts the second layouts that are wanted
 * @param selection those of the table's own files that are wanted
 * @param part 0 for the table's own files, and from 1 on those of each wanted layout
 * @param attempt the attempt that wrote the next file
 * @param index that file's position among the attempt's
 */
public record ManifestPosition(
    String key,
    String table,
    long version,
    List<String> layouts,
    FileSelection selection,
    int part,
    long attempt,
    int index) {
  /** Another place in the same version. */
  public ManifestPosition at(int otherPart, long otherAttempt, int otherIndex) {
    return new ManifestPosition(
        key, table, version, layouts, selection, otherPart, otherAttempt, otherIndex);
  }

  public ManifestPosition selecting(FileSelection other) {
    return new ManifestPosition(key, table, version, layouts, other, part, attempt, index);
  }
}
