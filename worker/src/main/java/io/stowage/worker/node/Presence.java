package io.stowage.worker.node;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.CoordinatorLink.Member;
import io.stowage.protocol.link.CoordinatorLink.Registration;
import io.stowage.protocol.link.Routine;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.OriginFile;
import io.stowage.protocol.remote.AddressBook;
import io.stowage.protocol.remote.RemoteCoordinator;
import io.stowage.protocol.remote.Seeds;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Transport;
import io.stowage.protocol.version.Release;
import io.stowage.worker.member.Coordinators;
import io.stowage.worker.member.Shelf;
import io.stowage.worker.member.Steward;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/**
 * Runs the background threads that keep a worker in the cluster: one registers it and collects
 * garbage, and the others send heartbeats.
 */
public final class Presence implements AutoCloseable {
  private final WorkerConfig config;
  private final Shelf shelf;
  private final AddressBook peers;
  private final Supplier<WorkerLoad> load;
  private final OriginFile joined;
  private final Map<Address, CoordinatorLink> links = new ConcurrentHashMap<>();
  private final Coordinators coordinators;
  private final Thread.Builder threads;
  private final ExecutorService beats;
  private final CompletableFuture<Steward> steward = new CompletableFuture<>();
  private final Routine stewardship = new Routine("membership", () -> steward.join().step());
  private final Routine heart = new Routine("heartbeat", this::beat);

  /**
   * A production worker needs platform {@code threads}. Virtual threads would queue behind its
   * other work, and it would be taken for dead.
   */
  public Presence(
      WorkerConfig config,
      Transport transport,
      OriginFile joined,
      Shelf shelf,
      Supplier<WorkerLoad> load,
      AddressBook peers,
      Thread.Builder threads) {
    this.peers = peers;
    this.load = load;
    this.threads = threads;
    beats = Executors.newCachedThreadPool(threads.name("beat").factory());
    this.config = config;
    this.shelf = shelf;
    this.joined = joined;
    coordinators =
        new Coordinators(
            config.coordinators(),
            new Seeds(transport, config.catalog())::coordinators,
            at -> links.computeIfAbsent(at, _ -> new RemoteCoordinator(transport, at)),
            new WorkerId(config.name()).hashCode());
  }

  /** Joins in the background, as the worker at this address. */
  public void start(Address address) {
    steward.complete(new Steward(shelf, joined, coordinators, () -> registration(address)));
    stewardship.start(threads);
    heart.start(threads);
  }

  /** Done when it has reported its inventory, and has not been declared dead since. */
  public CompletableFuture<Void> admitted() {
    return steward.thenCompose(Steward::admitted);
  }

  private Registration registration(Address address) {
    return new Registration(
        new WorkerId(config.name()),
        address,
        config.machine(),
        config.rack(),
        config.cores(),
        config.memory(),
        UUID.randomUUID().toString(),
        Release.CURRENT,
        joined.origin());
  }

  private Duration beat() {
    steward
        .join()
        .member()
        .ifPresent(
            member ->
                coordinators.beat(member, load.get(), beats, standing -> heed(member, standing)));
    return CoordinatorLink.HEARTBEAT;
  }

  private void heed(Member member, CoordinatorLink.Standing standing) {
    peers.noteDead(standing.deadWorkers());
    if (!standing.current()) {
      steward.join().oust(member);
      stewardship.wake();
    }
  }

  @Override
  public void close() {
    heart.close();
    beats.shutdown();
    stewardship.close();
  }
}
