package io.stowage.coordinator.taskplanning;

import io.stowage.model.table.DataFile;
import java.util.List;

/**
 * The partitions of a new table that has neither a declared layout nor a partition key.
 *
 * <p>Each task writes a partition of its own. But a scan of many small files has about as many
 * tasks, and every later INSERT writes a file to each partition, so a table that is added to and
 * then copied would multiply its partitions. Neighbouring tasks of such a scan therefore share one.
 */
public record UndeclaredPartitions(int count, List<DataFile> files) {
  private static final int MOST_SMALL_ONES_PER_SLICE = 2;

  /** Each of the files has the position of its task as its partition. */
  public static UndeclaredPartitions of(
      List<TaskAssignment> tasks, List<DataFile> files, int slices) {
    long rows = files.stream().mapToLong(DataFile::rows).sum();
    long most =
        tasks.stream().anyMatch(UndeclaredPartitions::scansInNoOrder)
            ? Math.max(
                MOST_SMALL_ONES_PER_SLICE * (long) slices, rows / LargeScanSplitter.FEWEST_ROWS)
            : Integer.MAX_VALUE;
    int count = Math.clamp(tasks.size(), 1, (int) most);
    return new UndeclaredPartitions(
        count,
        files.stream()
            .map(file -> file.inPartition((int) ((long) file.partition() * count / tasks.size())))
            .toList());
  }

  /**
   * Other tasks may be writing the parts of an ORDER BY, which only their partitions keep apart.
   */
  private static boolean scansInNoOrder(TaskAssignment task) {
    return task.cuts().isEmpty()
        && task.inputs().values().stream().anyMatch(AssignedInput.Files.class::isInstance);
  }
}
