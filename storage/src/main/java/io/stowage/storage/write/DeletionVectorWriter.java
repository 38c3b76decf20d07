package io.stowage.storage.write;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.stage.TaskInput;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.deletion.DeletionVector;
import io.stowage.storage.store.LocalDataFileStore;
import io.stowage.storage.store.LocalFileWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Deletes rows from one task's files, by writing a new deletion vector for each file that loses
 * any. A new vector includes the positions of the one that it replaces. For one thread.
 *
 * <p>Say that the files start at the row ids 0 and 500, and the second has lost its row 7 already.
 * The ids 503 and 520 then give one new file, for the second data file, with 3, 7 and 20.
 */
public final class DeletionVectorWriter {
  private final LocalDataFileStore store;
  private final List<DataFile> files;
  private final long[] firstRowIds;

  /** By the position of their data file. */
  private final SortedMap<Integer, DeletionVector> vectors = new TreeMap<>();

  /** The files must be in the order of their row ids. */
  public DeletionVectorWriter(LocalDataFileStore store, TaskInput.Files files) {
    this.store = store;
    this.files = files.files();
    this.firstRowIds = files.firstRowIds().stream().mapToLong(Long::longValue).toArray();
  }

  /** Takes rows whose only column has row ids. */
  public void delete(Batch rows) {
    long[] ids = ((LongVector) rows.column(0)).values();
    int row = 0;
    while (row < rows.rows()) {
      int file = fileOf(ids[row]);
      DeletionVector vector =
          vectors.computeIfAbsent(file, _ -> DeletionVector.of(files.get(file), store));
      long first = firstRowIds[file];
      long end = first + files.get(file).storedRows();
      for (; row < rows.rows() && first <= ids[row] && ids[row] < end; row++) {
        vector.add(ids[row] - first);
      }
    }
  }

  public long retainedBytes() {
    return vectors.values().stream().mapToLong(DeletionVector::retainedBytes).sum();
  }

  /**
   * Writes the vectors, which the caller must sync. Each has the position of its data file as the
   * sequence in its id.
   *
   * @param destinations one for each data file
   */
  public List<WrittenFile> finish(long attempt, int task, List<WriteDestination> destinations) {
    List<WrittenFile> written = new ArrayList<>();
    vectors.forEach(
        (position, vector) -> {
          FileId id = new FileId(attempt, task, position);
          WriteDestination to = destinations.get(position);
          try (LocalFileWriter file = store.create(id)) {
            file.write(vector.serialize());
            file.complete();
            written.add(
                new WrittenFile(
                    new DataFile(
                            id,
                            to.interval(),
                            to.partition(),
                            vector.count(),
                            file.size(),
                            file.checksum(),
                            List.of())
                        .inSubpartition(files.get(position).subpartition()),
                    to));
          }
        });
    return written;
  }

  private int fileOf(long rowId) {
    int found = Arrays.binarySearch(firstRowIds, rowId);
    int file = found >= 0 ? found : -found - 2;
    if (file < 0 || rowId - firstRowIds[file] >= files.get(file).storedRows()) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "a row to be deleted is in none of its task's files; nothing was published");
    }
    return file;
  }
}
