package io.stowage.catalog.table;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Predicate;

/**
 * The deletion vectors of one version of a table. They are stored like any other files.
 *
 * @param byDataFile the vector of each data file that has one, in an order that is the same on all
 *     members of the catalog
 * @param files the vectors again, as a set
 */
record DeletionVectorIndex(Map<FileId, FileId> byDataFile, StoredFileSet files) {
  private static final DeletionVectorIndex EMPTY =
      new DeletionVectorIndex(Map.of(), StoredFileSet.EMPTY);

  static DeletionVectorIndex of(List<DataFile> dataFiles, LongFunction<AttemptFileGroup> groups) {
    Map<FileId, FileId> vectors = new LinkedHashMap<>();
    for (DataFile file : dataFiles) {
      file.deletionVector().ifPresent(vector -> vectors.put(file.id(), vector.id()));
    }
    return of(vectors, groups);
  }

  static DeletionVectorIndex of(
      Map<FileId, FileId> vectors, LongFunction<AttemptFileGroup> groups) {
    return vectors.isEmpty()
        ? EMPTY
        : new DeletionVectorIndex(
            Collections.unmodifiableMap(vectors),
            StoredFileSet.of(vectors.values().stream(), groups));
  }

  boolean isEmpty() {
    return byDataFile.isEmpty();
  }

  /** A data file as it was written, with its vector if it has one. */
  DataFile attach(DataFile file, LongFunction<AttemptFileGroup> groups) {
    FileId vector = byDataFile.get(file.id());
    if (vector == null) {
      return file;
    }
    AttemptFileGroup group = groups.apply(vector.attempt());
    return file.withDeletionVector(Optional.of(group.file(group.indexOf(vector))));
  }

  /** Whether each file that has stayed has its former vector, or one that lists more rows. */
  boolean mayFollow(
      DeletionVectorIndex former,
      Predicate<FileId> hasStayed,
      LongFunction<AttemptFileGroup> groups) {
    return equals(former)
        || former.byDataFile.entrySet().stream()
            .allMatch(
                old -> {
                  FileId vector = byDataFile.get(old.getKey());
                  return vector == null
                      ? !hasStayed.test(old.getKey())
                      : vector.equals(old.getValue())
                          || rowsIn(vector, groups) > rowsIn(old.getValue(), groups);
                });
  }

  private static long rowsIn(FileId vector, LongFunction<AttemptFileGroup> groups) {
    AttemptFileGroup group = groups.apply(vector.attempt());
    return group.rows(group.indexOf(vector));
  }

  /** These vectors without those {@code before}, and with those {@code after}. */
  DeletionVectorIndex replacing(DeletionVectorIndex before, DeletionVectorIndex after) {
    if (before.byDataFile.equals(after.byDataFile)) {
      return this;
    }
    Map<FileId, FileId> next = new LinkedHashMap<>(byDataFile);
    before.byDataFile.keySet().forEach(next::remove);
    next.putAll(after.byDataFile);
    return new DeletionVectorIndex(
        Collections.unmodifiableMap(next), files.replacing(before.files, after.files));
  }
}
