package io.stowage.coordinator.tiling;

import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Source;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Splits a task that would scan far more than its share of a table into several, one for each core
 * of its worker. Each reads a portion of the files' row groups, so this is only valid where rows
 * are processed independently.
 */
final class LongScans {
  /** Two row groups. */
  private static final long FEWEST_ROWS = 1 << 18;

  private LongScans() {}

  static List<Slot> split(Leaf leaf, List<Slot> slots, Whereabouts whereabouts) {
    long rows = leaf.items().stream().mapToLong(Leaf.Item::rows).sum();
    long rowsPerTask = Math.max(FEWEST_ROWS, rows / whereabouts.topology().placement().slices());
    return Inputs.isReplicated(leaf.node())
        ? slots
        : slots.stream().flatMap(slot -> split(leaf, slot, rowsPerTask, whereabouts)).toList();
  }

  private static Stream<Slot> split(
      Leaf leaf, Slot slot, long rowsPerTask, Whereabouts whereabouts) {
    if (!(slot.feeds().get(leaf.number()) instanceof Feed.Files files)) {
      return Stream.of(slot);
    }
    long wanted = files.files().stream().mapToLong(DataFile::rows).sum() / rowsPerTask;
    Optional<WorkerId> seat =
        wanted < 2 ? Optional.empty() : slot.seats(whereabouts, _ -> 0).findFirst();
    if (seat.isEmpty()) {
      return Stream.of(slot);
    }
    int cores =
        Objects.requireNonNull(whereabouts.topology().workers().get(seat.get())).spec().cores();
    int count = Math.clamp(wanted, 1, cores);
    // A later stage may rely on all outputs of one partition being on one worker.
    Slot seated =
        leaf.node().distribution() instanceof Distribution.Scattered
            ? slot
            : slot.seatedOn(seat.get());
    return IntStream.range(0, count)
        .mapToObj(
            index -> new Feed.Files(files.table(), files.files(), new Source.Stretch(index, count)))
        .map(stretch -> seated.with(Map.of(leaf.number(), stretch)));
  }
}
