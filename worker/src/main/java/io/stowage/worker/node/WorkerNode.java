package io.stowage.worker.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.link.WorkerPace;
import io.stowage.protocol.remote.BackupTransferRpc;
import io.stowage.protocol.remote.PeerAddressCache;
import io.stowage.protocol.remote.WorkerCordonRpc;
import io.stowage.protocol.remote.WorkerRpcClientPool;
import io.stowage.protocol.remote.WorkerRpcService;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.worker.core.OperatorObserverFactory;
import io.stowage.worker.core.Worker;
import io.stowage.worker.core.WorkerResourceSpec;
import io.stowage.worker.membership.WorkerCordon;
import io.stowage.worker.membership.WorkerFileInventory;
import io.stowage.worker.replica.CopyComputer;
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

  private final WorkerDataFolders folders;
  private final int disks;
  private final RpcTransport transport;

  /** Has an I/O thread of its own, so that heartbeats never wait behind thousands of sockets. */
  private final RpcTransport membershipTransport;

  private final WorkerRpcClientPool peers;
  private final Worker worker;
  private final WorkerMembershipService membershipService;
  private final PaceSource pace;
  private final WorkerCordon cordon;
  private final NodeAddress address;

  private WorkerNode(
      WorkerConfig config,
      WorkerDataFolders folders,
      RpcTransport transport,
      RpcTransport membershipTransport,
      PaceSource pace) {
    this.folders = folders;
    this.membershipTransport = membershipTransport;
    WorkerId id = new WorkerId(config.name());
    PeerAddressCache book = new PeerAddressCache();
    this.transport = transport;
    this.disks = config.data().size();

    peers = new WorkerRpcClientPool(transport, book);
    worker =
        new Worker(
            new WorkerResourceSpec(
                id,
                folders.paths(),
                config.cores(),
                config.memory(),
                config.computedCopies(),
                config.machineLoad()),
            peers,
            MONOTONIC_CLOCK,
            OperatorObserverFactory.NONE);
    PauseLogger pauses = new PauseLogger();
    this.pace = pace;
    membershipService =
        new WorkerMembershipService(
            config,
            membershipTransport,
            folders.joined(),
            WorkerFileInventory.of(worker.store(), worker::verify),
            () -> {
              pauses.heartbeat();
              return worker.currentLoad().with(cordon().state()).with(measurePace());
            },
            book,
            Thread.ofPlatform().daemon(false));
    membershipService.whenAnswered(status -> pace.answered(status.slowWorkers().contains(id)));
    cordon = new WorkerCordon(membershipService, worker::isNeeded);
    membershipService.witnessed().follow(worker.store());
    NodeAddress bound =
        transport.serve(
            config.listen(),
            WorkerRpcService.of(id, worker, book, this::awaitAdmission),
            BackupTransferRpc.serve(id, new BackupTransfers(worker.store())),
            WorkerCordonRpc.serve(id, cordon));
    NodeAddress advertised = config.advertise();
    address =
        advertised.port() == 0 ? new NodeAddress(advertised.host(), bound.port()) : advertised;
  }

  private WorkerPace measurePace() {
    WorkerPace measured = pace.measure(worker.takeDemand());
    return pace.measuresDisks()
        ? measured.withDiskSeconds(worker.store().disks().measurePace())
        : measured;
  }

  /** Starts a worker that does not measure its speed. */
  public static WorkerNode start(WorkerConfig config) {
    return start(config, PaceSource.UNMEASURED);
  }

  /** Returns once the worker listens. It joins the cluster as soon as a coordinator answers. */
  public static WorkerNode start(WorkerConfig config, PaceSource pace) {
    WorkerDataFolders folders = WorkerDataFolders.lock(config.data(), config.secrets().clusterId());
    RpcTransport transport = new RpcTransport(config.secrets());
    RpcTransport membershipTransport = new RpcTransport(config.secrets());
    try {
      WorkerNode node = new WorkerNode(config, folders, transport, membershipTransport, pace);
      node.membershipService.start(node.address);
      return node;
    } catch (RuntimeException e) {
      transport.close();
      membershipTransport.close();
      folders.close();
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

  public WorkerCordon cordon() {
    return cordon;
  }

  public WorkerLoad load() {
    return worker.currentLoad();
  }

  public CopyComputer.Totals computedCopies() {
    return worker.computedCopies();
  }

  /** How many of its disks are out of use. */
  public int failedDisks() {
    return disks - worker.store().disks().working().size();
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
    pace.close();
    transport.close();
    membershipTransport.close();
    peers.close();
    worker.close();
    folders.close();
  }
}
