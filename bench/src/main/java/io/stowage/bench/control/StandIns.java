package io.stowage.bench.control;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.OriginFile;
import io.stowage.protocol.remote.AddressBook;
import io.stowage.protocol.remote.WorkerService;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import io.stowage.protocol.rpc.Transport;
import io.stowage.worker.node.Presence;
import io.stowage.worker.node.WorkerConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs many stub workers in this process. Each has its own port, and uses a real worker's code to
 * join the cluster, send heartbeats and collect garbage.
 */
final class StandIns implements AutoCloseable {
  private static final int WORKERS_PER_MACHINE = 4;
  private static final long MEMORY = 1L << 30;
  private static final long JOINING_MINUTES = 5;

  private final Secrets secrets;
  private final Transport transport;
  private final List<Address> coordinators;
  private final Map<WorkerId, StandIn> workers = new ConcurrentHashMap<>();
  private final AddressBook peers = new AddressBook();
  private final List<Presence> presences = new ArrayList<>();

  StandIns(Secrets secrets, List<Address> coordinators) {
    this.secrets = secrets;
    this.transport = new Transport(secrets);
    this.coordinators = coordinators;
  }

  /** Returns when all have joined. */
  void start(int count, Path folder) {
    IntStream.range(0, count).forEach(index -> presences.add(presence(index, folder)));
    CompletableFuture.allOf(
            presences.stream().map(Presence::admitted).toArray(CompletableFuture<?>[]::new))
        .orTimeout(JOINING_MINUTES, TimeUnit.MINUTES)
        .join();
  }

  private Presence presence(int index, Path folder) {
    WorkerId id = new WorkerId("stand-in-" + index);
    StandIn worker = new StandIn(id, workers);
    workers.put(id, worker);
    Address address =
        transport.serve(Address.loopback(0), WorkerService.of(id, worker, peers, () -> true));
    var config =
        new WorkerConfig(
            id.name(),
            address,
            address,
            coordinators,
            List.of(),
            "machine-" + index / WORKERS_PER_MACHINE,
            "",
            1,
            MEMORY,
            folder.resolve(id.name()),
            secrets);
    Presence presence =
        new Presence(
            config,
            transport,
            OriginFile.in(config.data(), secrets.clusterId()),
            worker,
            () -> WorkerLoad.IDLE,
            new AddressBook(),
            Thread.ofVirtual());
    presence.start(address);
    return presence;
  }

  @Override
  public void close() {
    presences.forEach(Presence::close);
    transport.close();
  }
}
