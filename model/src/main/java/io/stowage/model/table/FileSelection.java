package io.stowage.model.table;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.type.Value;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Some of a table's own files: those that have one of the subpartitions, and overlap one of the
 * intervals.
 *
 * @param subpartitions empty for all of them
 * @param intervals of the table's routing. They say nothing about a table that has none.
 */
public record FileSelection(Optional<Set<Value>> subpartitions, List<RoutingInterval> intervals) {
  public static final FileSelection ALL =
      new FileSelection(Optional.empty(), List.of(RoutingInterval.ALL));

  public FileSelection {
    subpartitions =
        subpartitions.map(values -> Collections.unmodifiableSet(new LinkedHashSet<>(values)));
    intervals =
        intervals.contains(RoutingInterval.ALL)
            ? List.of(RoutingInterval.ALL)
            : List.copyOf(intervals);
  }

  /** Whole subpartitions. Without any, no file of a table that has subpartitions is selected. */
  public static FileSelection of(Collection<Value> subpartitions) {
    return new FileSelection(Optional.of(new LinkedHashSet<>(subpartitions)), ALL.intervals);
  }

  /** A selection that has at least the files of both. */
  public FileSelection or(FileSelection other) {
    return new FileSelection(
        subpartitions.flatMap(
            own ->
                other.subpartitions.map(
                    theirs ->
                        Stream.concat(own.stream(), theirs.stream())
                            .collect(Collectors.toCollection(LinkedHashSet::new)))),
        Stream.concat(intervals.stream(), other.intervals.stream()).distinct().toList());
  }

  public boolean hasAllIntervals() {
    return intervals.equals(ALL.intervals);
  }

  /** Whether it has a file of a table with this layout. */
  public boolean includes(DataFile file, Layout layout) {
    return subpartitions.flatMap(wanted -> file.subpartition().map(wanted::contains)).orElse(true)
        && (!(layout.partitioning() instanceof TablePartitioning.Partitioned spread)
            || intervals.stream()
                .anyMatch(wanted -> wanted.overlaps(file.interval(), spread.slices().routing())));
  }
}
