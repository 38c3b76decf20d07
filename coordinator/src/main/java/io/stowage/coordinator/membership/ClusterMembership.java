package io.stowage.coordinator.membership;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.link.WorkerApiProvider;
import io.stowage.protocol.origin.CatalogOrigin;
import io.stowage.protocol.remote.CoordinatorRpcClient;
import io.stowage.protocol.remote.CoordinatorRpcService;
import io.stowage.protocol.remote.WorkerRpcClientPool;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.rpc.RpcTransport.KnockAnswer;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Keeps a coordinator registered in the cluster. It owns the connections to workers, and the
 * threads that refresh the topology and detect failures.
 */
public final class ClusterMembership implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(500);
  private static final long REFUSAL_MILLIS = 200;

  private final CompletableFuture<NodeAddress> advertised = new CompletableFuture<>();
  private final CompletableFuture<Void> registered = new CompletableFuture<>();
  private final ClusterView view;
  private final MembershipService membershipService;
  private final WorkerRpcClientPool workers;
  private final PeriodicTask topologyRefresher =
      new PeriodicTask("refreshing the topology", this::refreshTopology);
  private final PeriodicTask failureDetection =
      new PeriodicTask("declaring nodes dead", this::detectFailures);
  private final PeriodicTask silenceDetection =
      new PeriodicTask("finding silent workers", this::judgeSilence);
  private final RpcTransport transport;
  private volatile Optional<String> catalogFailure = Optional.empty();

  public ClusterMembership(
      Catalog catalog,
      RpcTransport transport,
      String name,
      String machine,
      Consumer<CatalogOrigin> onJoining) {
    this.transport = transport;
    String process = UUID.randomUUID().toString();
    AtomicInteger registrations = new AtomicInteger();
    view =
        new ClusterView(
            catalog,
            () ->
                new MembershipCatalogCommand.RegisterCoordinator(
                    name,
                    advertised.join(),
                    machine,
                    MembershipCatalogCommand.RegisterCoordinator.tokenOf(
                        process, registrations.incrementAndGet())),
            onJoining);
    membershipService =
        new MembershipService(
            catalog,
            view,
            address -> new CoordinatorRpcClient(transport, address),
            () -> Duration.ofNanos(System.nanoTime()));
    workers = new WorkerRpcClientPool(transport, view);
  }

  /** The RPC service to serve at the address that is given to {@link #start}. */
  public RpcService service() {
    return CoordinatorRpcService.of(membershipService);
  }

  /** Returns once this coordinator is registered, however long the catalog takes to answer. */
  public void start(NodeAddress advertise) {
    advertised.complete(advertise);
    topologyRefresher.start();
    registered.join();
    failureDetection.start();
    silenceDetection.start();
  }

  /**
   * This coordinator's id. If it has been declared dead, it gets a new id with the next refresh.
   */
  public CoordinatorId self() {
    return view.self();
  }

  /** The topology, which is under a second old while the catalog answers. This never blocks. */
  public ClusterTopology topology() {
    return view.topology();
  }

  /** As {@link ClusterView#refresh}. */
  public ClusterTopology refresh() {
    return view.refresh();
  }

  /** Why the last refresh of the topology failed, if it did. */
  public Optional<String> catalogFailure() {
    return catalogFailure;
  }

  public WorkerLoadMonitor loadMonitor() {
    return membershipService.loadMonitor();
  }

  public ClusterView view() {
    return view;
  }

  /** Calls to a worker fail as soon as it is known to be dead. */
  public WorkerApiProvider workers() {
    return workers;
  }

  private Duration refreshTopology() {
    try {
      membershipService.refreshTopology();
    } catch (StowageException e) {
      catalogFailure = Optional.ofNullable(e.getMessage());
      throw e;
    }
    catalogFailure = Optional.empty();
    registered.complete(null);
    return TICK;
  }

  /** A worker is not blamed for heartbeats that have arrived, and that have yet to be read. */
  private Duration judgeSilence() {
    transport.caughtUp().join();
    membershipService.judgeSilence();
    return WorkerHealthTracker.TICK;
  }

  private Duration detectFailures() {
    loadMonitor().probeUnreachable(workers);
    membershipService.knockAtUnheardWorkers(transport::knock);
    membershipService.declareEndedCoordinatorsDead(this::refusesPromptly);
    membershipService.declareSilentNodesDead(Thread::startVirtualThread);
    return TICK;
  }

  /** A refusal takes one round trip, and a machine that is gone must not delay other verdicts. */
  private boolean refusesPromptly(NodeAddress address) {
    return transport
        .knock(address)
        .thenApply(answer -> answer == KnockAnswer.REFUSED)
        .completeOnTimeout(false, REFUSAL_MILLIS, TimeUnit.MILLISECONDS)
        .join();
  }

  @Override
  public void close() {
    registered.completeExceptionally(
        new StowageException(SqlState.ADMIN_SHUTDOWN, "the coordinator is stopping"));
    topologyRefresher.close();
    failureDetection.close();
    silenceDetection.close();
    workers.close();
  }
}
