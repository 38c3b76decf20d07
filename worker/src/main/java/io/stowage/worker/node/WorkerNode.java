package io.stowage.worker.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.origin.OriginFile;
import io.stowage.protocol.remote.AddressBook;
import io.stowage.protocol.remote.RemoteWorkers;
import io.stowage.protocol.remote.WorkerService;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Transport;
import io.stowage.worker.core.Equipment;
import io.stowage.worker.core.Observers;
import io.stowage.worker.core.Worker;
import io.stowage.worker.member.Shelf;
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

  private final Transport transport;
  private final RemoteWorkers peers;
  private final Worker worker;
  private final Presence presence;
  private final Address address;

  private WorkerNode(WorkerConfig config, Transport transport) {
    WorkerId id = new WorkerId(config.name());
    AddressBook book = new AddressBook();
    this.transport = transport;
    OriginFile joined = OriginFile.in(config.data(), config.secrets().clusterId());

    peers = new RemoteWorkers(transport, book);
    worker =
        new Worker(
            new Equipment(id, config.data(), config.cores(), config.memory()),
            peers,
            MONOTONIC_CLOCK,
            Observers.NONE);
    presence =
        new Presence(
            config,
            transport,
            joined,
            Shelf.of(worker.store()),
            worker::currentLoad,
            book,
            Thread.ofPlatform().daemon(false));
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
      node.presence.start(node.address);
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
    return presence.admitted().isDone();
  }

  private boolean awaitAdmission() {
    return isUp()
        || presence
            .admitted()
            .thenApply(_ -> true)
            .completeOnTimeout(false, ADMISSION_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  @Override
  public void close() {
    presence.close();
    transport.close();
    peers.close();
    worker.close();
  }
}
