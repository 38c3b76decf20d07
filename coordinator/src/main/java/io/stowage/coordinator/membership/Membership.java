package io.stowage.coordinator.membership;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.link.Routine;
import io.stowage.protocol.link.Workers;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.remote.CoordinatorService;
import io.stowage.protocol.remote.RemoteCoordinator;
import io.stowage.protocol.remote.RemoteWorkers;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Service;
import io.stowage.protocol.rpc.Transport;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Keeps a coordinator registered in the cluster. It owns the connections to workers, and the
 * threads that refresh the topology and detect failures.
 */
public final class Membership implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(500);

  private final CompletableFuture<Address> advertised = new CompletableFuture<>();
  private final CompletableFuture<Void> registered = new CompletableFuture<>();
  private final View view;
  private final Registrar registrar;
  private final RemoteWorkers workers;
  private final Routine surveying = new Routine("reading the topology", this::survey);
  private final Routine judging = new Routine("declaring nodes dead", this::judge);

  public Membership(
      Catalog catalog,
      Transport transport,
      String name,
      String machine,
      Consumer<Origin> onJoining) {
    view =
        new View(
            catalog,
            () ->
                new NodeCommand.RegisterCoordinator(
                    name, advertised.join(), machine, UUID.randomUUID().toString()),
            onJoining);
    registrar =
        new Registrar(
            catalog,
            view,
            address -> new RemoteCoordinator(transport, address),
            () -> Duration.ofNanos(System.nanoTime()));
    workers = new RemoteWorkers(transport, view);
  }

  /** The RPC service to serve at the address that is given to {@link #start}. */
  public Service service() {
    return CoordinatorService.of(registrar);
  }

  /** Returns once this coordinator is registered, however long the catalog takes to answer. */
  public void start(Address advertise) {
    advertised.complete(advertise);
    surveying.start();
    registered.join();
    judging.start();
  }

  /**
   * This coordinator's id. If it has been declared dead, it gets a new id with the next refresh.
   */
  public CoordinatorId self() {
    return view.self();
  }

  /** The topology, which is under a second old while the catalog answers. This never blocks. */
  public Topology topology() {
    return view.topology();
  }

  /** As {@link View#refresh}. */
  public Topology refresh() {
    return view.refresh();
  }

  public LoadMonitor loadMonitor() {
    return registrar.loadMonitor();
  }

  public View view() {
    return view;
  }

  /** Calls to a worker fail as soon as it is known to be dead. */
  public Workers workers() {
    return workers;
  }

  private Duration survey() {
    registrar.survey();
    registered.complete(null);
    return TICK;
  }

  private Duration judge() {
    registrar.judge(Thread::startVirtualThread);
    return TICK;
  }

  @Override
  public void close() {
    registered.completeExceptionally(
        new StowageException(SqlState.ADMIN_SHUTDOWN, "the coordinator is stopping"));
    surveying.close();
    judging.close();
    workers.close();
  }
}
