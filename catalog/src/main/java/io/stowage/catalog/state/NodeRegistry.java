package io.stowage.catalog.state;

import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.CopysetScatterPolicy;
import io.stowage.catalog.placement.FormerPlacement;
import io.stowage.catalog.placement.GroupMirrors;
import io.stowage.catalog.placement.PlacementChange;
import io.stowage.catalog.placement.RackSpread;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores the registered workers and coordinators, the placement over the workers, and the cluster
 * version.
 */
final class NodeRegistry {
  /** The cluster version until the first node registers, and sets it to its own newest. */
  static final int UNFOUNDED = 0;

  /** The cluster version from which a worker that returns gets its former places back. */
  private static final int FORMER_PLACES_VERSION = 3;

  /** The cluster version from which placements are computed outside the log. */
  private static final int STORED_PLACEMENTS_VERSION = 6;

  /** The cluster version from which the placement follows a change of a worker's rack. */
  private static final int CHANGED_RACKS_VERSION = 9;

  /** The cluster version from which it is recorded that a drained worker's disks are empty. */
  private static final int EMPTIED_WORKERS_VERSION = 9;

  /** Some workers never return, so beyond this number the two oldest are made one. */
  private static final int MOST_FORMER_PLACEMENTS = 16;

  /** This class's state in a snapshot. */
  record Image(
      long version,
      List<RegisteredWorker> workers,
      List<RegisteredCoordinator> coordinators,
      Optional<ClusterPlacement> placement,
      int clusterVersion,
      List<FormerPlacement> formerPlacements,
      long lastUnrecordedPublisher,
      boolean hasUnboundViews,
      boolean placementDue,
      List<WorkerId> givenUp,
      List<GroupMirrors> mirrors,
      List<WorkerId> emptied) {
    static final Image EMPTY =
        new Image(
            1,
            List.of(),
            List.of(),
            Optional.empty(),
            UNFOUNDED,
            List.of(),
            0,
            false,
            false,
            List.of(),
            List.of(),
            List.of());
  }

  private final CatalogSequence sequence;
  private final Map<WorkerId, RegisteredWorker> workers = new HashMap<>();
  private final Map<String, RegisteredCoordinator> coordinators = new TreeMap<>();

  /** Oldest first. */
  private final List<FormerPlacement> formerPlacements;

  private volatile Optional<ClusterPlacement> placement;

  /** Whether the workers have changed since the placement was stored. */
  private volatile boolean placementDue;

  /** The absent workers that are to lose their places in the next placement. */
  private final Set<WorkerId> givenUp;

  /** The drained workers that have no replicas left on their disks, until they join again. */
  private final Set<WorkerId> emptied;

  private List<GroupMirrors> mirrors;
  private long version;
  private volatile int clusterVersion;

  /** The newest job that was writing outside the cluster when publications came to be recorded. */
  private long lastUnrecordedPublisher;

  /** Whether views are still listed with the types that an earlier release gave them. */
  private boolean hasUnboundViews;

  private @Nullable ClusterTopology topology;

  NodeRegistry(Image image, CatalogSequence sequence) {
    this.sequence = sequence;
    image.workers().forEach(worker -> workers.put(worker.id(), worker));
    image
        .coordinators()
        .forEach(coordinator -> coordinators.put(coordinator.id().name(), coordinator));
    formerPlacements = new ArrayList<>(image.formerPlacements());
    placement = image.placement();
    version = image.version();
    clusterVersion = image.clusterVersion();
    lastUnrecordedPublisher = image.lastUnrecordedPublisher();
    hasUnboundViews = image.hasUnboundViews();
    placementDue = image.placementDue();
    givenUp = new TreeSet<>(image.givenUp());
    mirrors = image.mirrors();
    emptied = new TreeSet<>(image.emptied());
  }

  Image image() {
    return new Image(
        version,
        List.copyOf(inOrder().values()),
        List.copyOf(coordinators.values()),
        placement,
        clusterVersion,
        List.copyOf(formerPlacements),
        lastUnrecordedPublisher,
        hasUnboundViews,
        placementDue,
        List.copyOf(givenUp),
        mirrors,
        List.copyOf(emptied));
  }

  Set<WorkerId> emptied() {
    return Set.copyOf(emptied);
  }

  long version() {
    return version;
  }

  int clusterVersion() {
    return clusterVersion;
  }

  /** Whether a job cannot have published anything outside the cluster without recording it. */
  boolean recordsPublicationsOf(long job) {
    return clusterVersion >= SoftwareRelease.PUBLICATIONS_VERSION && job > lastUnrecordedPublisher;
  }

  /**
   * {@code lastPublisher} is the newest job that has begun to write outside the cluster, or zero.
   */
  void startRecordingPublications(long lastPublisher) {
    lastUnrecordedPublisher = lastPublisher;
  }

  boolean hasUnboundViews() {
    return hasUnboundViews;
  }

  void setUnboundViews(boolean unbound) {
    hasUnboundViews = unbound;
  }

  void raiseClusterVersion(int to) {
    if (clusterVersion == UNFOUNDED) {
      // No node has seen a topology yet.
      clusterVersion = to;
    } else if (to > clusterVersion) {
      clusterVersion = to;
      version = sequence.next();
    }
  }

  private void requireCompatible(SoftwareRelease release, String node) {
    if (clusterVersion == UNFOUNDED) {
      clusterVersion = release.newestVersion();
    }
    release.requireSupportFor(clusterVersion, node);
  }

  ClusterTopology topology() {
    if (topology == null || topology.version() != version) {
      topology =
          new ClusterTopology(
              version,
              inOrder(),
              List.copyOf(coordinators.values()),
              placement.orElseGet(() -> CopysetScatterPolicy.of(upWorkers()).first()),
              clusterVersion,
              mirrors);
    }
    return topology;
  }

  Optional<RegisteredWorker> find(WorkerId id) {
    return Optional.ofNullable(workers.get(id));
  }

  RegisteredWorker worker(WorkerId id) {
    return find(id)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.UNDEFINED_OBJECT,
                    "there is no worker \"%s\"; system.nodes lists them".formatted(id)));
  }

  boolean isAlive(CoordinatorId id) {
    RegisteredCoordinator known = coordinators.get(id.name());
    return known != null && known.alive() && known.id().equals(id);
  }

  RegisteredWorker register(MembershipCatalogCommand.RegisterWorker command, long now) {
    Optional<RegisteredWorker> known = find(command.spec().id());
    if (known.isPresent() && known.get().token().equals(command.token())) {
      return known.get();
    }
    requireCompatible(command.spec().release(), command.spec().id().name());
    return store(
        new RegisteredWorker(
            command.spec().among(specs(_ -> true)),
            sequence.next(),
            command.token(),
            WorkerState.JOINING,
            known.filter(RegisteredWorker::leaving).isPresent(),
            now));
  }

  RegisteredWorker admit(RegisteredWorker joining, long now) {
    RegisteredWorker worker =
        store(joining.in(joining.leaving() ? WorkerState.DRAINING : WorkerState.UP, now));
    emptied.remove(worker.id());
    if (placement.isPresent() && !isPlacedWell(placement.get(), worker)) {
      restorePlaces(worker.id());
      adjustPlacement(_ -> true);
    } else if (placement.isPresent()
        && clusterVersion >= CHANGED_RACKS_VERSION
        && new RackSpread(topology()).needsNewPlacement()) {
      askForPlacement();
    }
    return worker;
  }

  /** Restores the worker's places in the placement, and in those that were kept since it left. */
  private void restorePlaces(WorkerId returned) {
    UnaryOperator<ClusterPlacement> restore = UnaryOperator.identity();
    for (int i = 0; i < formerPlacements.size(); i++) {
      FormerPlacement former = formerPlacements.get(i);
      if (former.absent().contains(returned)) {
        restore = later -> former.restoreIn(later, returned);
        formerPlacements.set(i, former.without(returned));
      } else {
        formerPlacements.set(
            i, new FormerPlacement(former.absent(), restore.apply(former.placement())));
      }
    }
    formerPlacements.removeIf(former -> former.absent().isEmpty());
    placement = placement.map(restore);
  }

  /**
   * False for a new worker, and for a worker that came back on the machine of another member of its
   * copysets.
   */
  private boolean isPlacedWell(ClusterPlacement fixed, RegisteredWorker worker) {
    List<Copyset> homes =
        fixed.homes().stream().filter(home -> home.members().contains(worker.id())).toList();
    return !homes.isEmpty()
        && homes.stream()
            .flatMap(home -> home.without(worker.id()).stream())
            .noneMatch(partner -> worker(partner).spec().machine().equals(worker.spec().machine()));
  }

  RegisteredWorker declareDead(MembershipCatalogCommand.DeclareWorkerDead command, long now) {
    RegisteredWorker worker = worker(command.worker());
    return worker.incarnation() == command.incarnation() && worker.state() != WorkerState.DEAD
        ? store(worker.in(WorkerState.DEAD, now))
        : worker;
  }

  RegisteredWorker drain(MembershipCatalogCommand.Drain command, long now) {
    RegisteredWorker worker = worker(command.worker());
    boolean changes = worker.leaving() != command.leaving();
    if (changes && command.checked()) {
      topology().requireEnoughMachinesWithout(worker.id());
    }
    if (!command.leaving()) {
      emptied.remove(worker.id());
    } else if ((command.emptied() || worker.state() == WorkerState.DEAD)
        && clusterVersion >= EMPTIED_WORKERS_VERSION) {
      emptied.add(worker.id());
    }
    if (!changes) {
      return worker;
    }
    RegisteredWorker marked =
        new RegisteredWorker(
            worker.spec(),
            worker.incarnation(),
            worker.token(),
            worker.state(),
            command.leaving(),
            worker.since());
    RegisteredWorker stored =
        store(
            worker.serves()
                ? marked.in(command.leaving() ? WorkerState.DRAINING : WorkerState.UP, now)
                : marked);
    adjustPlacement(_ -> true);
    return stored;
  }

  long rebalance(MembershipCatalogCommand.Rebalance command, long now) {
    Predicate<RegisteredWorker> awaited = absent -> absent.changedWithin(command.patienceMs(), now);
    if (placedWorkers().stream()
        .map(this::worker)
        .anyMatch(worker -> !worker.serves() && !awaited.test(worker))) {
      adjustPlacement(awaited);
    }
    return version;
  }

  /** Gives a cluster whose first table is being written a placement, if none was stored in time. */
  void fixPlacement() {
    if (placement.isEmpty() && !upWorkers().isEmpty()) {
      ClusterPlacement provisional = topology().placement();
      placement = Optional.of(ClusterPlacement.over(upWorkers()));
      topology = null;
      if (clusterVersion >= STORED_PLACEMENTS_VERSION && !provisional.equals(placement.get())) {
        version = sequence.next();
        placementDue = true;
      }
    }
  }

  private List<WorkerSpec> upWorkers() {
    return specs(worker -> worker.state() == WorkerState.UP);
  }

  /** Whether a placement should be stored now. Reading it takes no lock. */
  boolean needsPlacement(boolean forWriting) {
    return clusterVersion >= STORED_PLACEMENTS_VERSION
        && (placement.isPresent() ? placementDue : forWriting);
  }

  boolean hasPlacement() {
    return placement.isPresent();
  }

  void askForPlacement() {
    placementDue = placement.isPresent();
  }

  /** Notes what the next placement depends on. The result computes it, and needs no lock. */
  Supplier<Optional<MembershipCatalogCommand.StorePlacement>> nextPlacement() {
    Optional<ClusterPlacement> before = placement;
    long asOf = version;
    List<FormerPlacement> former = List.copyOf(formerPlacements);
    List<WorkerSpec> specs =
        before.isEmpty() ? upWorkers() : workersToPlace(absent -> !givenUp.contains(absent.id()));
    return () -> {
      var policy = CopysetScatterPolicy.of(specs);
      return Optional.of(
              before
                  .map(present -> policy.adjust(policy.withHeirs(present, former)))
                  .orElseGet(policy::first))
          .filter(after -> !after.homes().isEmpty())
          .map(after -> PlacementChange.between(before.orElse(ClusterPlacement.NONE), after))
          .map(change -> new MembershipCatalogCommand.StorePlacement(asOf, change));
    };
  }

  /** A first placement is taken even if it is out of date, since a job is waiting for it. */
  long store(MembershipCatalogCommand.StorePlacement command) {
    boolean current = command.topologyVersion() == version;
    if (placement.isEmpty() || (current && placementDue)) {
      ClusterPlacement next = command.change().applyTo(placement.orElse(ClusterPlacement.NONE));
      next.members().forEach(this::worker);
      if (placement.isPresent()) {
        replacePlacement(next);
      } else {
        placement = Optional.of(next);
        topology = null;
        version = current ? version : sequence.next();
      }
      placementDue = !current;
      givenUp.clear();
    }
    return version;
  }

  long setMirrors(List<GroupMirrors> next) {
    if (!next.equals(mirrors)) {
      mirrors = List.copyOf(next);
      version = sequence.next();
    }
    return version;
  }

  /** The incarnation that this registration would end, if it is of the same process. */
  Optional<CoordinatorId> survivorOf(MembershipCatalogCommand.RegisterCoordinator command) {
    return Optional.ofNullable(coordinators.get(command.name()))
        .filter(known -> command.sharesProcessWith(known.token()))
        .map(RegisteredCoordinator::id);
  }

  CoordinatorId register(MembershipCatalogCommand.RegisterCoordinator command) {
    RegisteredCoordinator known = coordinators.get(command.name());
    if (known != null && known.token().equals(command.token())) {
      return known.id();
    }
    requireCompatible(command.release(), command.name());
    CoordinatorId id = new CoordinatorId(command.name(), sequence.next());
    coordinators.put(
        id.name(),
        new RegisteredCoordinator(
            id, command.address(), command.machine(), command.token(), true, command.release()));
    version = sequence.next();
    return id;
  }

  long declareDead(CoordinatorId id) {
    if (isAlive(id)) {
      coordinators.computeIfPresent(id.name(), (_, coordinator) -> coordinator.dead());
      version = sequence.next();
    }
    return version;
  }

  /**
   * Has the placement follow the workers that serve. Absent workers that are still awaited keep
   * their places.
   */
  private void adjustPlacement(Predicate<RegisteredWorker> awaited) {
    if (clusterVersion < STORED_PLACEMENTS_VERSION) {
      placement
          .map(fixed -> fixed.adjustedTo(workersToPlace(awaited)))
          .ifPresent(this::replacePlacement);
      return;
    }
    askForPlacement();
    workers.values().stream()
        .filter(worker -> !worker.serves() && !awaited.test(worker))
        .map(RegisteredWorker::id)
        .forEach(givenUp::add);
  }

  private List<WorkerSpec> workersToPlace(Predicate<RegisteredWorker> awaited) {
    Set<WorkerId> placed = placedWorkers();
    return specs(
        worker ->
            !worker.leaving()
                && (worker.serves() || (placed.contains(worker.id()) && awaited.test(worker))));
  }

  private void replacePlacement(ClusterPlacement next) {
    if (!next.equals(placement.orElseThrow())) {
      rememberFormerPlacement(placement.orElseThrow(), next);
      placement = Optional.of(next);
      version = sequence.next();
    }
  }

  private void rememberFormerPlacement(ClusterPlacement before, ClusterPlacement after) {
    Set<WorkerId> stillPlaced = after.members();
    List<WorkerId> absent =
        before.members().stream()
            .filter(member -> !stillPlaced.contains(member) && !worker(member).serves())
            .toList();
    if (before.homes().size() != after.homes().size()) {
      formerPlacements.clear();
    } else if (!absent.isEmpty() && clusterVersion >= FORMER_PLACES_VERSION) {
      if (formerPlacements.size() == MOST_FORMER_PLACEMENTS) {
        FormerPlacement oldest = formerPlacements.removeFirst();
        formerPlacements.addFirst(oldest.alsoFor(formerPlacements.removeFirst().absent()));
      }
      formerPlacements.add(new FormerPlacement(absent, before));
    }
  }

  private Set<WorkerId> placedWorkers() {
    return placement.map(ClusterPlacement::members).orElse(Set.of());
  }

  private List<WorkerSpec> specs(Predicate<RegisteredWorker> chosen) {
    return inOrder().values().stream().filter(chosen).map(RegisteredWorker::spec).toList();
  }

  private SortedMap<WorkerId, RegisteredWorker> inOrder() {
    return new TreeMap<>(workers);
  }

  private RegisteredWorker store(RegisteredWorker worker) {
    workers.put(worker.id(), worker);
    version = sequence.next();
    return worker;
  }
}
