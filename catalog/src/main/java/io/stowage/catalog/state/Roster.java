package io.stowage.catalog.state;

import io.stowage.catalog.node.Coordinator;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.Placement;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.Release;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stores the registered workers and coordinators, the placement over the workers, and the cluster
 * version.
 */
final class Roster {
  /** The cluster version until the first node registers, and sets it to its own newest. */
  static final int UNFOUNDED = 0;

  /** This class's state in a snapshot. */
  record Image(
      long version,
      List<Worker> workers,
      List<Coordinator> coordinators,
      Optional<Placement> placement,
      int clusterVersion) {
    static final Image EMPTY = new Image(1, List.of(), List.of(), Optional.empty(), UNFOUNDED);
  }

  private final Counter counter;
  private final Map<WorkerId, Worker> workers = new HashMap<>();
  private final Map<String, Coordinator> coordinators = new TreeMap<>();
  private Optional<Placement> placement;
  private long version;
  private volatile int clusterVersion;
  private @Nullable Topology topology;

  Roster(Image image, Counter counter) {
    this.counter = counter;
    image.workers().forEach(worker -> workers.put(worker.id(), worker));
    image
        .coordinators()
        .forEach(coordinator -> coordinators.put(coordinator.id().name(), coordinator));
    placement = image.placement();
    version = image.version();
    clusterVersion = image.clusterVersion();
  }

  Image image() {
    return new Image(
        version,
        List.copyOf(inOrder().values()),
        List.copyOf(coordinators.values()),
        placement,
        clusterVersion);
  }

  long version() {
    return version;
  }

  int clusterVersion() {
    return clusterVersion;
  }

  int raiseClusterVersion(int to) {
    if (to > clusterVersion) {
      List<String> behind =
          Stream.concat(
                  coordinators.values().stream()
                      .filter(node -> node.alive() && !node.release().supports(to))
                      .map(node -> node.id().name()),
                  specs(node -> node.state() != WorkerState.DEAD).stream()
                      .filter(node -> !node.release().supports(to))
                      .map(node -> node.id().name()))
              .toList();
      if (!behind.isEmpty()) {
        throw new StowageException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "version %d is not supported by %s; upgrade them first"
                .formatted(to, String.join(", ", behind)));
      }
      clusterVersion = to;
      version = counter.next();
    }
    return clusterVersion;
  }

  private void requireCompatible(Release release, String node) {
    if (clusterVersion == UNFOUNDED) {
      clusterVersion = release.newestVersion();
    }
    release.requireSupportFor(clusterVersion, node);
  }

  Topology topology() {
    if (topology == null || topology.version() != version) {
      topology =
          new Topology(
              version,
              inOrder(),
              List.copyOf(coordinators.values()),
              placement.orElseGet(
                  () -> Placement.over(specs(worker -> worker.state() == WorkerState.UP))),
              clusterVersion);
    }
    return topology;
  }

  Optional<Worker> find(WorkerId id) {
    return Optional.ofNullable(workers.get(id));
  }

  Worker worker(WorkerId id) {
    return find(id)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.UNDEFINED_OBJECT,
                    "there is no worker \"%s\"; system.nodes lists them".formatted(id)));
  }

  boolean isAlive(CoordinatorId id) {
    Coordinator known = coordinators.get(id.name());
    return known != null && known.alive() && known.id().equals(id);
  }

  Worker register(NodeCommand.RegisterWorker command, long now) {
    Optional<Worker> known = find(command.spec().id());
    if (known.isPresent() && known.get().token().equals(command.token())) {
      return known.get();
    }
    requireCompatible(command.spec().release(), command.spec().id().name());
    return store(
        new Worker(
            command.spec(),
            counter.next(),
            command.token(),
            WorkerState.JOINING,
            known.filter(Worker::leaving).isPresent(),
            now));
  }

  Worker admit(Worker joining, long now) {
    Worker worker =
        store(joining.in(joining.leaving() ? WorkerState.DRAINING : WorkerState.UP, now));
    if (placement.isPresent() && !isSeatedWell(placement.get(), worker)) {
      reseat(_ -> true);
    }
    return worker;
  }

  /**
   * False for a new worker, and for a worker that came back on the machine of another member of its
   * copysets.
   */
  private boolean isSeatedWell(Placement fixed, Worker worker) {
    List<Copyset> homes =
        fixed.homes().stream().filter(home -> home.members().contains(worker.id())).toList();
    return !homes.isEmpty()
        && homes.stream()
            .flatMap(home -> home.without(worker.id()).stream())
            .noneMatch(partner -> worker(partner).spec().machine().equals(worker.spec().machine()));
  }

  Worker declareDead(NodeCommand.DeclareWorkerDead command, long now) {
    Worker worker = worker(command.worker());
    return worker.incarnation() == command.incarnation() && worker.state() != WorkerState.DEAD
        ? store(worker.in(WorkerState.DEAD, now))
        : worker;
  }

  Worker drain(NodeCommand.Drain command, long now) {
    Worker worker = worker(command.worker());
    if (worker.leaving() == command.leaving()) {
      return worker;
    }
    Worker marked =
        new Worker(
            worker.spec(),
            worker.incarnation(),
            worker.token(),
            worker.state(),
            command.leaving(),
            worker.since());
    Worker stored =
        store(
            worker.serves()
                ? marked.in(command.leaving() ? WorkerState.DRAINING : WorkerState.UP, now)
                : marked);
    reseat(_ -> true);
    return stored;
  }

  long rebalance(NodeCommand.Rebalance command, long now) {
    Predicate<Worker> awaited = absent -> absent.changedWithin(command.patienceMs(), now);
    if (seated().stream()
        .map(this::worker)
        .anyMatch(worker -> !worker.serves() && !awaited.test(worker))) {
      reseat(awaited);
    }
    return version;
  }

  /**
   * Makes the provisional placement permanent, because the first table is about to be written
   * according to it.
   */
  void fixPlacement() {
    if (placement.isEmpty() && !topology().placement().homes().isEmpty()) {
      placement = Optional.of(topology().placement());
    }
  }

  CoordinatorId register(NodeCommand.RegisterCoordinator command) {
    Coordinator known = coordinators.get(command.name());
    if (known != null && known.token().equals(command.token())) {
      return known.id();
    }
    requireCompatible(command.release(), command.name());
    CoordinatorId id = new CoordinatorId(command.name(), counter.next());
    coordinators.put(
        id.name(),
        new Coordinator(
            id, command.address(), command.machine(), command.token(), true, command.release()));
    version = counter.next();
    return id;
  }

  long declareDead(CoordinatorId id) {
    if (isAlive(id)) {
      coordinators.computeIfPresent(id.name(), (_, coordinator) -> coordinator.dead());
      version = counter.next();
    }
    return version;
  }

  /**
   * Adjusts the placement to the workers that serve. Absent workers that are still awaited keep
   * their places.
   */
  private void reseat(Predicate<Worker> awaited) {
    Set<WorkerId> seated = seated();
    List<WorkerSpec> specs =
        specs(
            worker ->
                !worker.leaving()
                    && (worker.serves() || (seated.contains(worker.id()) && awaited.test(worker))));
    Optional<Placement> adjusted = placement.map(fixed -> fixed.adjustedTo(specs));
    if (!adjusted.equals(placement)) {
      placement = adjusted;
      version = counter.next();
    }
  }

  private Set<WorkerId> seated() {
    return placement.map(Placement::members).orElse(Set.of());
  }

  private List<WorkerSpec> specs(Predicate<Worker> chosen) {
    return inOrder().values().stream().filter(chosen).map(Worker::spec).toList();
  }

  private SortedMap<WorkerId, Worker> inOrder() {
    return new TreeMap<>(workers);
  }

  private Worker store(Worker worker) {
    workers.put(worker.id(), worker);
    version = counter.next();
    return worker;
  }
}
