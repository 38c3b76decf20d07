package io.stowage.worker.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.CoordinatorApi.WorkerIncarnation;
import io.stowage.protocol.link.CoordinatorApi.WorkerRegistration;
import io.stowage.protocol.link.CordonState;
import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.protocol.remote.CoordinatorDiscovery;
import io.stowage.protocol.remote.CoordinatorRpcClient;
import io.stowage.protocol.remote.PeerAddressCache;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.worker.membership.CoordinatorDirectory;
import io.stowage.worker.membership.WitnessedNumbers;
import io.stowage.worker.membership.WorkerCordon;
import io.stowage.worker.membership.WorkerFileInventory;
import io.stowage.worker.membership.WorkerMembershipStateMachine;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs the background threads that keep a worker in the cluster: one registers it and collects
 * garbage, and the others send heartbeats.
 */
public final class WorkerMembershipService implements WorkerCordon.Audience, AutoCloseable {
  private final WorkerConfig config;
  private final WorkerFileInventory inventory;
  private final PeerAddressCache peers;
  private final Supplier<WorkerLoad> load;
  private final JoinedCatalogIdentityFile joined;
  private final WitnessedNumbers witnessed;
  private final Map<NodeAddress, CoordinatorApi> links = new ConcurrentHashMap<>();
  private final CoordinatorDirectory coordinators;
  private final Thread.Builder threads;
  private final ExecutorService heartbeatThreads;
  private final CompletableFuture<WorkerMembershipStateMachine> membership =
      new CompletableFuture<>();
  private final PeriodicTask membershipRoutine =
      new PeriodicTask("membership", () -> membership.join().step());
  private final PeriodicTask heartbeatRoutine = new PeriodicTask("heartbeat", this::sendHeartbeats);
  private volatile Consumer<CoordinatorApi.MembershipStatus> replyListener = _ -> {};
  private volatile WorkerLoad lastLoad = WorkerLoad.IDLE;

  /**
   * A production worker needs platform {@code threads}. Virtual threads would queue behind its
   * other work, and it would be taken for dead.
   */
  public WorkerMembershipService(
      WorkerConfig config,
      RpcTransport transport,
      JoinedCatalogIdentityFile joined,
      WorkerFileInventory inventory,
      Supplier<WorkerLoad> load,
      PeerAddressCache peers,
      Thread.Builder threads) {
    this.peers = peers;
    this.load = load;
    this.threads = threads;
    heartbeatThreads = Executors.newCachedThreadPool(threads.name("beat").factory());
    this.config = config;
    this.inventory = inventory;
    this.joined = joined;
    witnessed = new WitnessedNumbers(joined);
    witnessed.fallBackOn(inventory);
    coordinators =
        new CoordinatorDirectory(
            config.coordinators(),
            new CoordinatorDiscovery(transport, config.catalog())::coordinators,
            at -> links.computeIfAbsent(at, _ -> new CoordinatorRpcClient(transport, at)),
            new WorkerId(config.name()).hashCode());
  }

  WitnessedNumbers witnessed() {
    return witnessed;
  }

  /** Tells the listener of every answer to a heartbeat. */
  void whenAnswered(Consumer<CoordinatorApi.MembershipStatus> listener) {
    replyListener = listener;
  }

  /** Joins in the background, as the worker at this address. */
  public void start(NodeAddress address) {
    membership.complete(
        new WorkerMembershipStateMachine(
            inventory, joined, witnessed, coordinators, () -> registration(address)));
    membershipRoutine.start(threads);
    heartbeatRoutine.start(threads);
  }

  /** Done when it has reported its inventory, and has not been declared dead since. */
  public CompletableFuture<Void> admitted() {
    return membership.thenCompose(WorkerMembershipStateMachine::admitted);
  }

  private WorkerRegistration registration(NodeAddress address) {
    return new WorkerRegistration(
        new WorkerId(config.name()),
        address,
        config.machine(),
        config.rack(),
        config.cores(),
        config.memory(),
        UUID.randomUUID().toString(),
        SoftwareRelease.CURRENT,
        joined.origin(),
        config.kernel(),
        witnessed.toPresent(),
        inventory.lostDisks());
  }

  private Duration sendHeartbeats() {
    membership
        .join()
        .member()
        .ifPresent(
            member ->
                coordinators.sendHeartbeats(
                    member,
                    measureLoad(),
                    heartbeatThreads,
                    status -> onHeartbeatReply(member, status)));
    return CoordinatorApi.HEARTBEAT;
  }

  private WorkerLoad measureLoad() {
    lastLoad = load.get();
    return lastLoad;
  }

  /** It repeats the last load, since measuring again so soon would find tasks stalled. */
  @Override
  public boolean announce(CordonState state) {
    return membership
        .join()
        .member()
        .filter(member -> coordinators.announce(member, lastLoad.with(state), heartbeatThreads))
        .isPresent();
  }

  @Override
  public boolean isListening() {
    return coordinators.anyAnswers();
  }

  private void onHeartbeatReply(WorkerIncarnation member, CoordinatorApi.MembershipStatus status) {

    replyListener.accept(status);
    peers.noteDead(status.deadWorkers());
    peers.noteSilent(status.silentWorkers());
    peers.noteSlow(status.slowWorkers());
    if (!status.current()) {
      membership.join().declaredDead(member);
      membershipRoutine.wake();
    }
  }

  @Override
  public void close() {
    heartbeatRoutine.close();
    heartbeatThreads.shutdown();
    membershipRoutine.close();
  }
}
