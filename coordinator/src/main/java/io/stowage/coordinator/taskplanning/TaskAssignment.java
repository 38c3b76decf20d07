package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.model.layout.RoutingInterval;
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
 * @param inputs what each leaf reads, by node number
 * @param preferred the workers on which it should run, the best first
 */
public record TaskAssignment(
    Optional<Scheme> cuts,
    int partition,
    Map<Integer, AssignedInput> inputs,
    List<WorkerId> preferred) {

  public RoutingInterval interval() {
    return cuts.map(scheme -> scheme.interval(partition)).orElse(RoutingInterval.ALL);
  }

  /**
   * The workers that could run it, the best first. {@code load} breaks ties. A draining worker is
   * among them only for the sake of data that it has.
   */
  public Stream<WorkerId> candidateWorkers(DataLocations locations, ToLongFunction<WorkerId> load) {
    Supplier<Stream<WorkerId>> others =
        () ->
            AssignedInput.eligibleWorkers(inputs.values(), locations)
                .map(List::stream)
                .orElseGet(() -> locations.topology().up().stream().map(RegisteredWorker::id))
                .sorted(Comparator.comparingLong(load));
    return Stream.concat(preferred.stream(), Stream.of(others).flatMap(Supplier::get))
        .filter(worker -> canRunOn(worker, locations));
  }

  boolean canRunOn(WorkerId worker, DataLocations locations) {
    return locations.isUsable(worker)
        && AssignedInput.areReadableOn(worker, inputs.values(), locations);
  }

  /** Such a task is planned beside the largest of those outputs, which would have to follow it. */
  public boolean readsAlignedOutputs() {
    return inputs.values().stream().anyMatch(AssignedInput.AlignedOutputs.class::isInstance);
  }

  public TaskAssignment with(Map<Integer, AssignedInput> more) {
    Map<Integer, AssignedInput> all = new TreeMap<>(inputs);
    all.putAll(more);
    return new TaskAssignment(cuts, partition, all, preferred);
  }

  /** What ties it to some workers even if task outputs can be brought anywhere. */
  public TaskAssignment withoutLocalOutputs() {
    Map<Integer, AssignedInput> others = new TreeMap<>(inputs);
    others.values().removeIf(AssignedInput.LocalOutputs.class::isInstance);
    return new TaskAssignment(cuts, partition, others, preferred);
  }

  public TaskAssignment preferring(List<WorkerId> workers) {
    return new TaskAssignment(
        cuts,
        partition,
        inputs,
        Stream.concat(workers.stream(), preferred.stream()).distinct().toList());
  }
}
