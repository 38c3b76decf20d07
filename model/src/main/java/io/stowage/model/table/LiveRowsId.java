package io.stowage.model.table;

import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Names the rows that a data file has in one version of its table. Neither a file nor a deletion
 * vector ever changes, so equal ids mean the same rows, and nothing else does.
 *
 * <p>In particular, counts prove nothing. If {@code DELETE ... id = 5} is corrected to {@code id =
 * 6}, the file has as many rows as before, and another vector.
 */
public record LiveRowsId(FileId file, Optional<FileId> deletionVector) {
  public static Set<LiveRowsId> allOf(Collection<DataFile> files) {
    return files.stream().map(DataFile::liveRowsId).collect(Collectors.toSet());
  }
}
