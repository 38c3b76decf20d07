package io.stowage.worker.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.disk.FolderLock;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.protocol.remote.PeerAddressCache;
import io.stowage.protocol.remote.WorkerRpcClientPool;
import io.stowage.protocol.remote.WorkerRpcService;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.worker.core.OperatorObserverFactory;
import io.stowage.worker.core.Worker;
import io.stowage.worker.core.WorkerResourceSpec;
import io.stowage.worker.membership.WorkerFileInventory;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;

/** A worker with its sockets. It keeps the process alive until it is closed. */
public final class WorkerNode implements AutoCloseable {
  /**
   * A worker uses its clock only to measure idle times, which must not be affected by a jump of the
   * system date.
   */
  private static final InstantSource MONOTONIC_CLOCK =
      () -> Instant.EPOCH.plusNanos(System.nanoTime());

  /**
   * A task may arrive before the worker has heard that it was admitted, so a request waits this
   * long for the admission.
   */
  private static final long ADMISSION_MILLIS = 1000;

  private final FolderLock lock;
  private final RpcTransport transport;
  private final WorkerRpcClientPool peers;
  private final Worker worker;
  private final WorkerMembershipService membershipService;
  private final NodeAddress address;

  private WorkerNode(WorkerConfig config, FolderLock lock, RpcTransport transport) {
    this.lock = lock;
    WorkerId id = new WorkerId(config.name());
    PeerAddressCache book = new PeerAddressCache();
    this.transport = transport;
    JoinedCatalogIdentityFile joined =
        JoinedCatalogIdentityFile.in(config.data(), config.secrets().clusterId());

    peers = new WorkerRpcClientPool(transport, book);
    worker =
        new Worker(
            new WorkerResourceSpec(id, config.data(), config.cores(), config.memory()),
            peers,
            MONOTONIC_CLOCK,
            OperatorObserverFactory.NONE);
    membershipService =
        new WorkerMembershipService(
            config,
            transport,
            joined,
            WorkerFileInventory.of(worker.store()),
            worker::currentLoad,
            book,
            Thread.ofPlatform().daemon(false));
    NodeAddress bound =
        transport.serve(
            config.listen(), WorkerRpcService.of(id, worker, book, this::awaitAdmission));
    NodeAddress advertised = config.advertise();
    address =
        advertised.port() == 0 ? new NodeAddress(advertised.host(), bound.port()) : advertised;
  }

  /** Returns once the worker listens. It joins the cluster as soon as a coordinator answers. */
  public static WorkerNode start(WorkerConfig config) {
    // Two workers on one folder would count one file as two replicas, and delete it as surplus.
    FolderLock lock = FolderLock.take(config.data(), "worker");
    RpcTransport transport = new RpcTransport(config.secrets());
    try {
      WorkerNode node = new WorkerNode(config, lock, transport);
      node.membershipService.start(node.address);
      return node;
    } catch (RuntimeException e) {
      transport.close();
      lock.close();
      throw e;
    }
  }

  /** Where others reach it. */
  public NodeAddress address() {
    return address;
  }

  /** Whether it has reported its inventory, and has not been declared dead since. */
  public boolean isUp() {
    return membershipService.admitted().isDone();
  }

  public WorkerLoad load() {
    return worker.currentLoad();
  }

  private boolean awaitAdmission() {
    return isUp()
        || membershipService
            .admitted()
            .thenApply(_ -> true)
            .completeOnTimeout(false, ADMISSION_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  @Override
  public void close() {
    membershipService.close();
    transport.close();
    peers.close();
    worker.close();
    lock.close();
  }
}
