package io.stowage.coordinator.membership;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.GarbageFileList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileIdRange;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.DeletionVerdict;
import io.stowage.protocol.link.CoordinatorApi.MembershipStatus;
import io.stowage.protocol.link.CoordinatorApi.SilentNodeReport;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Answers the registrations, heartbeats and garbage queries of other nodes. It has no sockets or
 * threads of its own. Heartbeats stay here, and only the conclusions drawn from them reach the
 * catalog.
 */
public final class MembershipService implements CoordinatorApi {
  private final Catalog catalog;
  private final ClusterView view;
  private final Function<NodeAddress, CoordinatorApi> otherCoordinators;
  private final Supplier<Duration> clock;
  private final HeartbeatTracker tracker = new HeartbeatTracker();
  private final Set<Long> knocking = ConcurrentHashMap.newKeySet();
  private final WorkerLoadMonitor loadMonitor = new WorkerLoadMonitor();
  private volatile KnownNodes knownNodes = new KnownNodes(-1, List.of(), List.of());

  private record KnownNodes(
      long topologyVersion, List<NodeAddress> coordinators, List<WorkerId> deadWorkers) {}

  /** The clock must be monotonic, and may have any origin. */
  public MembershipService(
      Catalog catalog,
      ClusterView view,
      Function<NodeAddress, CoordinatorApi> otherCoordinators,
      Supplier<Duration> clock) {
    this.catalog = catalog;
    this.view = view;
    this.otherCoordinators = otherCoordinators;
    this.clock = clock;
  }

  /** Refreshes the topology, and starts expecting heartbeats from the nodes that are new in it. */
  public void refreshTopology() {
    tracker.trackLiveNodes(view.refresh(), view.self(), clock.get());
    loadMonitor.retain(view.topology());
  }

  /** Decides which workers are silent. Call it at every {@link WorkerHealthTracker#TICK}. */
  void judgeSilence() {
    loadMonitor.healthTracker().tick(view.topology(), loadMonitor::networkMayDelay);
  }

  WorkerLoadMonitor loadMonitor() {
    return loadMonitor;
  }

  /** Asks the ports of the workers whose heartbeats are missing, each one question at a time. */
  void knockAtUnheardWorkers(Function<NodeAddress, CompletableFuture<KnockAnswer>> knock) {
    Set<Long> unheard = tracker.silentLongerThan(FailureDetector.TIMEOUT_WHEN_REFUSED);
    Duration now = clock.get();
    for (RegisteredWorker worker : view.topology().workers().values()) {
      long incarnation = worker.incarnation();
      if (unheard.contains(incarnation) && knocking.add(incarnation)) {
        var _ =
            knock
                .apply(worker.spec().address())
                .thenAccept(
                    answer -> {
                      tracker.knocked(incarnation, answer, now);
                      loadMonitor
                          .healthTracker()
                          .knocked(worker.id(), answer, clock.get().minus(now));
                    })
                .whenComplete((_, _) -> knocking.remove(incarnation));
      }
    }
  }

  /**
   * Declares dead the nodes that have been silent for too long, unless another coordinator has
   * heard from them.
   */
  public void declareSilentNodesDead(Executor threads) {
    if (FailureDetector.seeminglyDead(tracker).isEmpty()) {
      return;
    }
    List<SilentNodeReport> peerReports = askOtherCoordinators(threads);
    peerReports.forEach(report -> tracker.heard(report.coordinator(), clock.get()));
    if (tracker.isUpToDate(clock.get())) {
      for (MembershipCatalogCommand<?> command :
          FailureDetector.deadNodeCommands(view.topology(), view.self(), tracker, peerReports)) {
        System.getLogger(MembershipService.class.getName())
            .log(System.Logger.Level.WARNING, "no heartbeat in time: " + command);
        catalog.call(command);
      }
    }
  }

  /**
   * Declares dead, well before the timeout, the coordinators whose ports refuse connections. One
   * that is paused still accepts them, and one that is cut off gives no answer.
   */
  void declareEndedCoordinatorsDead(Predicate<NodeAddress> refuses) {
    Set<Long> unheard = tracker.silentLongerThan(FailureDetector.TIMEOUT_WHEN_REFUSED);
    for (RegisteredCoordinator other : view.topology().liveCoordinators()) {
      if (unheard.contains(other.id().incarnation())
          && refuses.test(other.address())
          && tracker.isUpToDate(clock.get())) {
        var command = new MembershipCatalogCommand.DeclareCoordinatorDead(other.id());
        System.getLogger(MembershipService.class.getName())
            .log(System.Logger.Level.WARNING, "connections are refused: " + command);
        catalog.call(command);
      }
    }
  }

  private List<SilentNodeReport> askOtherCoordinators(Executor threads) {
    List<CompletableFuture<Optional<SilentNodeReport>>> answers =
        view.topology().coordinators().stream()
            .filter(other -> other.alive() && !other.id().equals(view.self()))
            .map(
                other ->
                    CompletableFuture.supplyAsync(
                            otherCoordinators.apply(other.address())::reportSilentNodes, threads)
                        .handle((report, _) -> Optional.ofNullable(report)))
            .toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  @Override
  public WorkerIncarnation register(WorkerRegistration said) {
    said.origin().ifPresent(this::requireOwn);
    if (!said.witnessed().isEmpty()) {
      // Unlike a command, this logs nothing if the numbers are known.
      catalog.call(new CatalogQuery.FindGarbage(said.worker(), 0, List.of(), said.witnessed()));
    }
    WorkerSpec spec =
        new WorkerSpec(
            said.worker(),
            said.address(),
            said.machine(),
            said.rack(),
            said.cores(),
            said.memory(),
            said.release(),
            said.kernel(),
            said.lostDisks());
    return new WorkerIncarnation(
        said.worker(),
        catalog.call(new MembershipCatalogCommand.RegisterWorker(spec, said.token())).incarnation(),
        view.origin());
  }

  @Override
  public MembershipStatus reportInventory(
      WorkerIncarnation member, FileIdRange range, List<FileId> files) {
    if (!isCurrent(member)) {
      return status(false);
    }
    RegisteredWorker worker =
        catalog.call(
            new MembershipCatalogCommand.ReportInventory(
                member.worker(), member.incarnation(), files, range.from(), range.before()));
    loadMonitor.healthTracker().noteRegistrations(view.refresh());
    return status(
        worker.state() != WorkerState.DEAD && worker.incarnation() == member.incarnation());
  }

  @Override
  public MembershipStatus heartbeat(WorkerIncarnation member, List<Long> reached, WorkerLoad load) {
    loadMonitor.report(member.worker(), load);
    if (member.origin().equals(view.origin())) {
      loadMonitor.healthTracker().heard(member.worker(), member.incarnation(), load);
    }
    Duration now = clock.get();
    tracker.heard(member.incarnation(), now);
    reached.forEach(coordinator -> tracker.heard(coordinator, now));
    requireCatalogContact();
    return status(isCurrent(member));
  }

  @Override
  public DeletionVerdict findGarbage(
      WorkerIncarnation member, long asOf, List<FileId> files, List<Long> witnessed) {
    requireOwn(member.origin());
    GarbageFileList garbage =
        catalog.call(new CatalogQuery.FindGarbage(member.worker(), asOf, files, witnessed));
    if (!garbage.unlisted().isEmpty()) {
      ReplicaReport found =
          new ReplicaReport(member.worker(), member.incarnation(), asOf, garbage.unlisted());
      catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(found)));
    }
    return new DeletionVerdict(
        garbage.asOf(),
        garbage.dead(),
        garbage.revoked(),
        garbage.recalled(),
        garbage.suspects(),
        garbage.digests(),
        view.topology().workers().size());
  }

  @Override
  public void confirmDiscarded(WorkerIncarnation member, long asOf, List<FileId> files) {
    requireOwn(member.origin());
    catalog.call(
        new ReplicaCatalogCommand.ConfirmDiscarded(
            new ReplicaReport(member.worker(), member.incarnation(), asOf, files)));
  }

  @Override
  public void reinstate(WorkerIncarnation member, long asOf, List<FileId> files) {
    requireOwn(member.origin());
    catalog.call(
        new ReplicaCatalogCommand.ReinstateReplicas(
            new ReplicaReport(member.worker(), member.incarnation(), asOf, files)));
  }

  @Override
  public SilentNodeReport reportSilentNodes() {
    requireCatalogContact();
    return new SilentNodeReport(view.self().incarnation(), FailureDetector.seeminglyDead(tracker));
  }

  /**
   * A coordinator that cannot reach the catalog can finish no job, so it must not appear alive to
   * others.
   */
  private void requireCatalogContact() {
    if (!tracker.isUpToDate(clock.get())) {
      throw new StowageException(
          SqlState.CONNECTION_FAILURE, "this coordinator cannot reach the catalog");
    }
  }

  /**
   * If a worker belongs to a different catalog, tells this one, which then rejects the worker or
   * stops itself.
   */
  private void requireOwn(CatalogOrigin origin) {
    if (!origin.equals(view.origin())) {
      catalog.call(new MembershipCatalogCommand.VerifyOrigin(origin));
    }
  }

  /**
   * The cached topology may be older than the worker's incarnation, so a mismatch is checked
   * against a fresh one.
   */
  private boolean isCurrent(WorkerIncarnation member) {
    Predicate<RegisteredWorker> same =
        worker ->
            member.origin().equals(view.origin())
                && worker.incarnation() == member.incarnation()
                && worker.state() != WorkerState.DEAD;
    return view.topology().worker(member.worker()).filter(same).isPresent()
        || view.refresh().worker(member.worker()).filter(same).isPresent();
  }

  /** Every heartbeat gets one, so it is made once for each topology. */
  private MembershipStatus status(boolean current) {
    ClusterTopology topology = view.topology();
    KnownNodes known = knownNodes;
    if (known.topologyVersion() != topology.version()) {
      known = knownNodesOf(topology);
      knownNodes = known;
    }
    return new MembershipStatus(
        current,
        view.self().incarnation(),
        known.coordinators(),
        known.deadWorkers(),
        loadMonitor.healthTracker().silentWorkers(),
        loadMonitor.healthTracker().slowOrAvoidedWorkers());
  }

  private static KnownNodes knownNodesOf(ClusterTopology topology) {
    return new KnownNodes(
        topology.version(),
        topology.liveCoordinators().stream().map(RegisteredCoordinator::address).toList(),
        topology.workers().values().stream()
            .filter(worker -> worker.state() == WorkerState.DEAD)
            .map(RegisteredWorker::id)
            .toList());
  }
}
