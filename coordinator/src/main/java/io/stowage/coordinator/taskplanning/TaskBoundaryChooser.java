package io.stowage.coordinator.taskplanning;

import io.stowage.model.layout.Scheme;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Chooses the boundaries between the tasks of a partitioned stage. */
final class TaskBoundaryChooser {
  /** A task with fewer rows costs more than the merge that it saves. */
  private static final long FEWEST_ROWS = 1 << 15;

  private TaskBoundaryChooser() {}

  /**
   * The plan's scheme, with a further boundary wherever all leaves already have one. Two tables of
   * 64 partitions on 16 slices then join file by file, and merge no runs.
   */
  static Scheme of(Scheme planned, List<StageLeaf> leaves) {
    List<StageLeaf.StoredItem> items =
        leaves.stream().flatMap(leaf -> leaf.items().stream()).toList();
    Scheme finest =
        planned.cutAt(items.stream().flatMap(item -> item.interval().from().stream()).toList());
    if (finest.equals(planned)) {
      return planned;
    }
    BitSet straddled = new BitSet();
    items.forEach(
        item ->
            finest
                .partitionsOf(item.interval())
                .skip(1)
                .forEach(partition -> straddled.set(partition - 1)));
    Scheme common =
        planned.cutAt(
            IntStream.range(0, finest.bounds().size())
                .filter(i -> !straddled.get(i))
                .mapToObj(finest.bounds()::get)
                .toList());
    long rows = items.stream().mapToLong(StageLeaf.StoredItem::rows).sum();
    return rows / common.partitions() >= FEWEST_ROWS ? common : planned;
  }
}
