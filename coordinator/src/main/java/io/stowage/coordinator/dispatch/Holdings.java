package io.stowage.coordinator.dispatch;

import io.stowage.catalog.node.Worker;
import io.stowage.catalog.placement.Topology;
import io.stowage.coordinator.tiling.Whereabouts;
import io.stowage.model.stage.Piece;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tracks where one attempt's data is: the replicas of its pinned files, the outputs of its finished
 * tasks, and the workers and replicas that have failed during it.
 */
public final class Holdings implements Whereabouts {
  private final Map<String, Manifest> manifests;
  private final Supplier<Topology> topologies;
  private final Map<Integer, StageRun> stages = new HashMap<>();
  private final Set<WorkerId> lost = new HashSet<>();
  private final Set<Copy> damaged = new LinkedHashSet<>();
  private final Set<WorkerId> usable = new HashSet<>();
  private Topology topology;

  /** One worker's copy of a file. */
  public record Copy(FileId file, WorkerId worker) {}

  public Holdings(Map<String, Manifest> manifests, Supplier<Topology> topologies) {
    this.manifests = Map.copyOf(manifests);
    this.topologies = topologies;
    this.topology = topologies.get();
    findUsable();
  }

  @Override
  public Topology topology() {
    return topology;
  }

  @Override
  public Manifest manifest(String table) {
    return Objects.requireNonNull(manifests.get(table), () -> "table " + table + " is not pinned");
  }

  public Collection<Manifest> manifests() {
    return manifests.values();
  }

  @Override
  public boolean isUsable(WorkerId worker) {
    return usable.contains(worker);
  }

  @Override
  public boolean holds(WorkerId worker, DataFile file) {
    return isUsable(worker)
        && file.holders().contains(worker)
        && (damaged.isEmpty() || !damaged.contains(new Copy(file.id(), worker)));
  }

  @Override
  public List<Piece> pieces(int held) {
    return stage(held).pieces();
  }

  public StageRun stage(int id) {
    return Objects.requireNonNull(stages.get(id), () -> "stage " + id + " has not run");
  }

  /** The replicas that tasks found missing or damaged, to be reported for repair. */
  public Set<Copy> damaged() {
    return Set.copyOf(damaged);
  }

  /** What the tasks that have reported so far received through exchanges. */
  public long shuffledBytes() {
    return stages.values().stream()
        .flatMap(stage -> stage.runs().stream())
        .filter(SlotRun::isReported)
        .mapToLong(run -> run.report().counters().shuffledBytes())
        .sum();
  }

  Collection<StageRun> stages() {
    return stages.values();
  }

  void add(StageRun stage) {
    stages.put(stage.id(), stage);
  }

  /**
   * Reads the latest topology. A worker that has died or restarted since has lost all its task
   * outputs.
   */
  void refresh() {
    Topology latest = topologies.get();
    if (latest.version() != topology.version()) {
      topology
          .workers()
          .forEach(
              (id, was) -> {
                if (was.serves()
                    && latest
                        .worker(id)
                        .filter(now -> now.serves() && now.incarnation() == was.incarnation())
                        .isEmpty()) {
                  lost.add(id);
                }
              });
      topology = latest;
      findUsable();
    }
  }

  private void findUsable() {
    usable.clear();
    topology.workers().values().stream()
        .filter(Worker::serves)
        .map(Worker::id)
        .forEach(usable::add);
    usable.removeAll(lost);
  }

  void lose(WorkerId worker) {
    lost.add(worker);
    usable.remove(worker);
  }

  void distrust(FileId file, WorkerId worker) {
    damaged.add(new Copy(file, worker));
  }
}
