package io.stowage.worker.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Registration;
import io.stowage.protocol.link.Routine;
import io.stowage.protocol.origin.OriginFile;
import io.stowage.protocol.remote.AddressBook;
import io.stowage.protocol.remote.RemoteCoordinator;
import io.stowage.protocol.remote.RemoteWorkers;
import io.stowage.protocol.remote.WorkerService;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Transport;
import io.stowage.worker.core.Equipment;
import io.stowage.worker.core.Observers;
import io.stowage.worker.core.Worker;
import io.stowage.worker.member.Coordinators;
import io.stowage.worker.member.Steward;
import java.time.Duration;
import java.time.InstantSource;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A worker with its sockets. It keeps the process alive until it is closed. */
public final class WorkerNode implements AutoCloseable {
  /** Work may overtake the news of the worker's own admission, so it waits this long for that. */
  private static final long ADMISSION_MILLIS = 1000;

  private final WorkerConfig config;
  private final Transport transport;
  private final OriginFile joined;
  private final RemoteWorkers peers;
  private final Worker worker;
  private final Coordinators coordinators;
  private final Address address;
  private final CompletableFuture<Steward> steward = new CompletableFuture<>();
  private final Routine stewardship = new Routine("membership", () -> steward.join().step());
  private final Routine heart = new Routine("heartbeat", this::beat);

  private WorkerNode(WorkerConfig config, Transport transport) {
    WorkerId id = new WorkerId(config.name());
    AddressBook book = new AddressBook();
    this.config = config;
    this.transport = transport;
    joined = OriginFile.in(config.data(), config.secrets().clusterId());
    coordinators =
        new Coordinators(
            config.coordinators(), at -> new RemoteCoordinator(transport, at), id.hashCode());
    peers = new RemoteWorkers(transport, book);
    worker =
        new Worker(
            new Equipment(id, config.data(), config.cores(), config.memory()),
            peers,
            InstantSource.system(),
            Observers.NONE);
    Address bound =
        transport.serve(config.listen(), WorkerService.of(id, worker, book, this::awaitAdmission));
    Address advertised = config.advertise();
    address = advertised.port() == 0 ? new Address(advertised.host(), bound.port()) : advertised;
  }

  /** Returns once the worker listens. It joins the cluster as soon as a coordinator answers. */
  public static WorkerNode start(WorkerConfig config) {
    Transport transport = new Transport(config.secrets());
    try {
      WorkerNode node = new WorkerNode(config, transport);
      node.steward.complete(
          new Steward(node.worker.store(), node.joined, node.coordinators, node::registration));
      node.stewardship.start(Thread.ofPlatform().daemon(false));
      node.heart.start();
      return node;
    } catch (RuntimeException e) {
      transport.close();
      throw e;
    }
  }

  /** Where others reach it. */
  public Address address() {
    return address;
  }

  /** Whether it has reported its inventory, and has not been declared dead since. */
  public boolean isUp() {
    return steward.isDone() && steward.join().admitted().isDone();
  }

  private boolean awaitAdmission() {
    return isUp()
        || steward
            .thenCompose(Steward::admitted)
            .thenApply(_ -> true)
            .completeOnTimeout(false, ADMISSION_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  private Registration registration() {
    return new Registration(
        new WorkerId(config.name()),
        address,
        config.machine(),
        config.rack(),
        config.cores(),
        config.memory(),
        UUID.randomUUID().toString(),
        joined.origin());
  }

  private Duration beat() {
    steward
        .join()
        .member()
        .ifPresent(member -> coordinators.beat(member, Thread::startVirtualThread, this::rejoin));
    return CoordinatorLink.HEARTBEAT;
  }

  private void rejoin(Member ousted) {
    steward.join().oust(ousted);
    stewardship.wake();
  }

  @Override
  public void close() {
    heart.close();
    stewardship.close();
    transport.close();
    peers.close();
    worker.close();
  }
}
