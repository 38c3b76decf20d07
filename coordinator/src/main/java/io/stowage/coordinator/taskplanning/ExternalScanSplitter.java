package io.stowage.coordinator.taskplanning;

import static io.stowage.coordinator.external.ExternalTable.SMALLEST_PIECE;

import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalFileFormat;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.TaskInput;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides the files of an external scan among tasks. Any worker can read any file, so the files are
 * laid end to end, and each task gets an equal stretch of bytes. Files of 50, 10 and 30 MB give
 * three tasks:
 *
 * <pre>
 *   task 0   a[0, 30)
 *   task 1   a[30, 50), b
 *   task 2   c
 * </pre>
 *
 * A file is not cut near its ends, or if it cannot be split. If the table claims a partitioning,
 * its files stay whole, and the task planner groups them by their intervals.
 */
final class ExternalScanSplitter {
  /** Opening a file costs about as much as reading this many bytes. */
  private static final long OPENING_BYTES = 64 << 10;

  private ExternalScanSplitter() {}

  static StageLeaf leaf(
      PhysicalPlan node, int number, TableScan scan, DataLocations locations, PhysicalPlan stage) {
    ExternalTable table = locations.external(scan.scan().table());
    ExternalSource source = table.source();
    List<ExternalFile> files = locations.externalFiles(scan.scan());
    long total = files.stream().mapToLong(file -> file.object().size() + OPENING_BYTES).sum();
    int tasks =
        node.distribution() instanceof Distribution.Scattered
            ? Math.clamp(total / ExternalTable.BYTES_PER_TASK, 1, Math.max(1, cores(locations)))
            : 1;
    long share = Math.max(1, Math.ceilDiv(total, tasks));
    // A cut in text is proven right only when the split before it has been read to its end.
    boolean mayStopEarly =
        stage
            .nodes()
            .map(PhysicalPlan::operator)
            .anyMatch(it -> it instanceof Limit || it instanceof PartialLimit);
    boolean mayCut = !mayStopEarly || source.format() instanceof ExternalFileFormat.Parquet;
    List<ExternalSplit> splits = new ArrayList<>();
    List<StageLeaf.StoredItem> items = new ArrayList<>();
    long before = 0;
    for (ExternalFile file : files) {
      for (ExternalSplit split :
          cut(file, before, mayCut && file.splittable() ? share : total + 1)) {
        long rows =
            (long)
                Math.ceil(
                    (double) file.rows() * split.length() / Math.max(1, file.object().size()));
        int task = (int) ((before + split.offset() + split.length() / 2) / share);
        items.add(
            new StageLeaf.StoredItem(
                splits.size(), file.intervalIn(node.distribution()), task, rows));
        splits.add(split);
      }
      before += file.object().size() + OPENING_BYTES;
    }
    return new StageLeaf(
        node,
        number,
        items,
        chosen -> {
          List<Integer> positions = chosen.stream().map(StageLeaf.StoredItem::position).toList();
          return new AssignedInput.External(
              positions,
              new TaskInput.External(source, positions.stream().map(splits::get).toList()));
        });
  }

  /** Cuts a file that starts after {@code before} bytes at each multiple of {@code share}. */
  static List<ExternalSplit> cut(ExternalFile file, long before, long share) {
    long size = file.object().size();
    List<ExternalSplit> splits = new ArrayList<>();
    long from = 0;
    for (long at = share - before % share; at <= size - SMALLEST_PIECE; at += share) {
      if (at >= SMALLEST_PIECE) {
        splits.add(new ExternalSplit(file, from, at - from));
        from = at;
      }
    }
    splits.add(new ExternalSplit(file, from, size - from));
    return splits;
  }

  private static int cores(DataLocations locations) {
    return locations.topology().up().stream().mapToInt(worker -> worker.spec().cores()).sum();
  }
}
