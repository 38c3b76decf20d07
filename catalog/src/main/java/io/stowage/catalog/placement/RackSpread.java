package io.stowage.catalog.placement;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The rule that no file is kept in one rack alone, under one topology.
 *
 * <p>A worker that names no rack may be in any, so the workers that it is among are not known to
 * share one. Otherwise the first worker that an operator gives a rack would get a copy of all
 * files.
 */
public final class RackSpread {
  private final ClusterTopology topology;
  private final List<WorkerId> up;
  private final Set<String> racksUp;

  public RackSpread(ClusterTopology topology) {
    this.topology = topology;
    up = topology.up().stream().map(RegisteredWorker::id).toList();
    racksUp = racksOf(up);
  }

  public ClusterTopology topology() {
    return topology;
  }

  /**
   * The worker that must have a file too if these keep it, because they are all in one rack. It is
   * the first of the {@code preferred} that will do, which may be absent, and else one that is up.
   */
  public Optional<WorkerId> secondRackFor(
      List<WorkerId> keepers, List<WorkerId> preferred, Predicate<WorkerId> eligible) {
    if (!shareRack(keepers)) {
      return Optional.empty();
    }
    String rack = specOf(keepers.getFirst()).rack();
    Predicate<WorkerId> willDo =
        worker ->
            !specOf(worker).rack().equals(rack)
                && !topology.worker(worker).orElseThrow().leaving()
                && keepers.stream()
                    .noneMatch(keeper -> specOf(keeper).machine().equals(specOf(worker).machine()))
                && eligible.test(worker);
    Optional<WorkerId> first = preferred.stream().filter(willDo).findFirst();
    if (first.isPresent() || racksUp.equals(Set.of(rack))) {
      return first;
    }
    List<WorkerId> others = up.stream().filter(willDo).toList();
    // Files with the same keepers stay together, and the others are spread over the other racks.
    return others.isEmpty()
        ? Optional.empty()
        : Optional.of(others.get(Math.floorMod(keepers.hashCode(), others.size())));
  }

  /**
   * Whether some copyset is in one rack, although the placement has several. That waits until all
   * its workers name theirs, since a new placement would take those without for one more rack.
   */
  public boolean needsNewPlacement() {
    Set<String> racks = racksOf(topology.placement().members());
    return racks.size() > 1
        && !racks.contains("")
        && topology.placement().homes().stream().anyMatch(home -> shareRack(home.members()));
  }

  /** Whether files that had to make do with one rack can now have a second. */
  public boolean hasGainedSecondRackSince(RackSpread earlier) {
    return earlier.racksUp.size() <= 1
        && !earlier.racksUp.containsAll(racksUp)
        && !racksOf(topology.workers().keySet()).equals(Set.of(""));
  }

  private boolean shareRack(List<WorkerId> workers) {
    Set<String> racks = racksOf(workers);
    return racks.size() == 1 && !racks.contains("");
  }

  private Set<String> racksOf(Collection<WorkerId> workers) {
    return workers.stream().map(worker -> specOf(worker).rack()).collect(Collectors.toSet());
  }

  private WorkerSpec specOf(WorkerId worker) {
    return topology.worker(worker).orElseThrow().spec();
  }
}
