package io.stowage.bench.controlplane;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.protocol.remote.PeerAddressCache;
import io.stowage.protocol.remote.WorkerRpcService;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerMembershipService;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Runs many stub workers in this process. Each has its own port, and uses a real worker's code to
 * join the cluster, send heartbeats and collect garbage.
 */
final class StubWorkerPool implements AutoCloseable {
  private static final int WORKERS_PER_MACHINE = 4;
  private static final long JOINING_MINUTES = 5;

  private final ClusterSecrets secrets;
  private final long memory;
  private final RpcTransport transport;
  private final List<NodeAddress> coordinators;
  private final Map<WorkerId, StubWorker> workers = new ConcurrentHashMap<>();

  private final Set<Long> storedAttempts = ConcurrentHashMap.newKeySet();
  private final PeerAddressCache peers = new PeerAddressCache();
  private final List<WorkerMembershipService> presences = new ArrayList<>();

  StubWorkerPool(ClusterSecrets secrets, List<NodeAddress> coordinators) {
    this(secrets, coordinators, 1L << 30);
  }

  StubWorkerPool(ClusterSecrets secrets, List<NodeAddress> coordinators, long memory) {
    this.memory = memory;
    this.secrets = secrets;
    this.transport = new RpcTransport(secrets);
    this.coordinators = coordinators;
  }

  /** Returns when all have joined. */
  void start(List<StubPace> paces, Path folder) {
    paces.forEach(pace -> presences.add(presence(presences.size(), pace, folder)));
    CompletableFuture.allOf(
            presences.stream()
                .map(WorkerMembershipService::admitted)
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(JOINING_MINUTES, TimeUnit.MINUTES)
        .join();
  }

  /** Has the holders of one attempt's files vouch for them. */
  void assumeStored(List<DataFile> files) {
    storedAttempts.add(files.getFirst().id().attempt());

    files.forEach(
        file ->
            file.holders()
                .forEach(
                    holder -> Objects.requireNonNull(workers.get(holder)).assumeStored(file.id())));
  }

  /** Their numbers of cores must stay as they were. */
  void setPaces(List<StubPace> paces) {
    for (int i = 0; i < paces.size(); i++) {
      Objects.requireNonNull(workers.get(idOf(i))).setPace(paces.get(i));
    }
  }

  long receivedTasks() {
    return workers.values().stream().mapToLong(StubWorker::receivedTasks).sum();
  }

  WorkerId stopOne() {
    presences.removeLast().close();
    return idOf(presences.size());
  }

  private static WorkerId idOf(int index) {
    return new WorkerId("stand-in-" + index);
  }

  private WorkerMembershipService presence(int index, StubPace pace, Path folder) {
    WorkerId id = idOf(index);
    StubWorker worker = new StubWorker(id, workers, storedAttempts);
    worker.setPace(pace);
    workers.put(id, worker);
    NodeAddress address =
        transport.serve(
            NodeAddress.loopback(0), WorkerRpcService.of(id, worker, peers, () -> true));
    var config =
        new WorkerConfig(
            id.name(),
            address,
            address,
            coordinators,
            List.of(),
            "machine-" + index / WORKERS_PER_MACHINE,
            "",
            pace.cores(),
            memory,
            folder.resolve(id.name()),
            secrets);
    WorkerMembershipService membershipService =
        new WorkerMembershipService(
            config,
            transport,
            JoinedCatalogIdentityFile.in(config.data().getFirst(), secrets.clusterId()),
            worker,
            worker::currentLoad,
            new PeerAddressCache(),
            Thread.ofVirtual());
    membershipService.start(address);
    return membershipService;
  }

  @Override
  public void close() {
    presences.forEach(WorkerMembershipService::close);
    transport.close();
  }
}
