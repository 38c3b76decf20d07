package io.stowage.coordinator.tiling;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.layout.Interval;
import io.stowage.model.stage.Source;
import io.stowage.model.table.DataFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Checks, independently of the task planner, that the tasks of a stage read every row exactly once.
 */
final class Coverage {
  private Coverage() {}

  private record Part(int partition, Source.Stretch stretch) {
    static Part of(Leaf leaf, Slot slot) {
      return new Part(
          slot.partition(),
          slot.feeds().get(leaf.number()) instanceof Feed.Files files
              ? files.stretch()
              : Source.Stretch.WHOLE);
    }
  }

  static void check(Leaf leaf, List<Slot> slots) {
    List<Slot> readers =
        slots.stream().filter(slot -> slot.feeds().containsKey(leaf.number())).toList();
    Map<Object, List<Slot>> readersOf = new HashMap<>();
    for (Slot slot : readers) {
      contents(Objects.requireNonNull(slot.feeds().get(leaf.number())))
          .forEach(item -> readersOf.computeIfAbsent(item, _ -> new ArrayList<>()).add(slot));
    }
    List<?> all = contents(leaf.whole());
    for (int i = 0; i < all.size(); i++) {
      require(leaf, readersOf.getOrDefault(all.get(i), List.of()), leaf.items().get(i).interval());
    }
    if (leaf.whole() instanceof Feed.Senders) {
      require(leaf, readers, Interval.ALL);
    }
  }

  /**
   * The readers must be one task without an interval, or one task for each partition that the rows
   * can be in. Any of these may be replaced by a complete set of tasks that each read a portion.
   */
  private static void require(Leaf leaf, List<Slot> readers, Interval rows) {
    List<Integer> partitions =
        readers.stream()
            .findFirst()
            .flatMap(Slot::cuts)
            .map(cuts -> cuts.partitionsOf(rows).boxed().toList())
            .orElse(List.of(0));
    List<Part> read = readers.stream().map(slot -> Part.of(leaf, slot)).toList();
    List<Part> needed = new ArrayList<>();
    for (int partition : partitions) {
      int count = needed.size() < read.size() ? read.get(needed.size()).stretch().count() : 1;
      IntStream.range(0, count)
          .forEach(i -> needed.add(new Part(partition, new Source.Stretch(i, count))));
    }
    if (!read.equals(needed)) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "the tasks of a stage do not read %s of its node %d exactly once"
              .formatted(rows, leaf.number()));
    }
  }

  private static List<?> contents(Feed feed) {
    return switch (feed) {
      case Feed.Files files -> files.files().stream().map(DataFile::id).toList();
      case Feed.Local local -> local.pieces();
      case Feed.Aligned aligned -> aligned.pieces();
      case Feed.Shares shares -> shares.pieces();
      case Feed.Senders _, Feed.Stretch _ -> List.of();
    };
  }
}
