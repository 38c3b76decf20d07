package io.stowage.coordinator.tiling;

import io.stowage.model.layout.Interval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.WorkerId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One task's share of a stage. It stays the same however often and wherever the task is run.
 *
 * @param cuts the scheme of which the task handles one partition, if the stage is partitioned
 * @param feeds what each leaf reads, by node number
 * @param preferred the workers on which it should run, the best first
 */
public record Slot(
    Optional<Scheme> cuts, int partition, Map<Integer, Feed> feeds, List<WorkerId> preferred) {

  public Interval interval() {
    return cuts.map(scheme -> scheme.interval(partition)).orElse(Interval.ALL);
  }

  /** The workers that could run it, the best first. {@code load} breaks ties. */
  public Stream<WorkerId> seats(Whereabouts whereabouts, ToLongFunction<WorkerId> load) {
    Supplier<Stream<WorkerId>> others =
        () ->
            Feed.confinement(feeds.values(), whereabouts)
                .map(List::stream)
                .orElseGet(() -> whereabouts.topology().workers().keySet().stream())
                .sorted(Comparator.comparingLong(load));
    return Stream.concat(preferred.stream(), Stream.of(others).flatMap(Supplier::get))
        .filter(
            worker ->
                whereabouts.isUsable(worker)
                    && Feed.areReadableOn(worker, feeds.values(), whereabouts));
  }

  public Slot with(Map<Integer, Feed> more) {
    Map<Integer, Feed> all = new TreeMap<>(feeds);
    all.putAll(more);
    return new Slot(cuts, partition, all, preferred);
  }

  Slot seatedOn(WorkerId worker) {
    return new Slot(
        cuts,
        partition,
        feeds,
        Stream.concat(Stream.of(worker), preferred.stream()).distinct().toList());
  }
}
