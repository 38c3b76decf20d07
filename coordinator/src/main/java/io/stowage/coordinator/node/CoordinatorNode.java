package io.stowage.coordinator.node;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.coordinator.job.JobOptions;
import io.stowage.coordinator.job.Jobs;
import io.stowage.coordinator.membership.CorroboratedCatalog;
import io.stowage.coordinator.membership.Membership;
import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.repair.Pace;
import io.stowage.coordinator.repair.Upkeep;
import io.stowage.coordinator.session.Session;
import io.stowage.model.access.Account;
import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.Engine;
import io.stowage.protocol.link.Routine;
import io.stowage.protocol.origin.OriginFile;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;

/** A running coordinator: its catalog client, its cluster membership, and its jobs. */
public final class CoordinatorNode implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(250);

  private final Transport transport;
  private final Catalog catalog;
  private final Logins logins;
  private final Membership membership;
  private final NativeEngine engine;
  private final Address address;
  private final CompletableFuture<Running> running = new CompletableFuture<>();

  /** The services that can start only once the catalog has answered. */
  private record Running(Jobs jobs, Routine tending, Upkeep upkeep) {
    void close() {
      jobs.close();
      tending.close();
      upkeep.close();
    }
  }

  private CoordinatorNode(CoordinatorConfig config) {
    OriginFile joined = OriginFile.in(config.data(), config.secrets().clusterId());
    transport = new Transport(config.secrets());
    catalog =
        new RemoteCatalog(
            transport, config.seeds(), RemoteCatalog.DEFAULT_PATIENCE, joined::origin);
    logins = new Logins(catalog);
    membership =
        new Membership(catalog, transport, config.name(), config.machine(), joined::remember);
    try {
      address = transport.serve(config.listen(), membership.service());
    } catch (StowageException e) {
      transport.close();
      throw e;
    }
    engine = new NativeEngine(membership.workers(), membership.loadMonitor());
  }

  /** Returns once it listens, and joins the cluster in the background. */
  public static CoordinatorNode start(CoordinatorConfig config) {
    return start(config, Map.of());
  }

  /** Likewise, with engines besides the native one, by the names that {@code SET engine} takes. */
  public static CoordinatorNode start(CoordinatorConfig config, Map<String, Engine> otherEngines) {
    CoordinatorNode node = new CoordinatorNode(config);
    Thread.ofVirtual().name("joining").start(() -> node.join(config, otherEngines));
    return node;
  }

  /** Where it listens for other nodes. */
  public Address address() {
    return address;
  }

  /** Whether it takes jobs. */
  public boolean isUp() {
    return running.state() == Future.State.SUCCESS;
  }

  /**
   * A session for one connection. Until it {@link #isUp()}, this throws 57P03 and not a refusal,
   * which would tell a client that is resending a job that the job published nothing.
   */
  public Session session(Principal user) {
    requireUp();
    return new Session(user, running.resultNow().jobs());
  }

  /** What a created user's password is checked against. Throws 57P03 if that cannot be known. */
  public Optional<Account> accountOf(String user) {
    requireUp();
    return logins.accountOf(user);
  }

  private void requireUp() {
    if (!isUp()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the coordinator is starting, or waiting for the catalog; try again shortly");
    }
  }

  public Catalog catalog() {
    return catalog;
  }

  private void join(CoordinatorConfig config, Map<String, Engine> otherEngines) {
    var warm = CompletableFuture.runAsync(WarmUp::run, Thread::startVirtualThread);
    try {
      membership.start(
          config.advertise().port() == 0
              ? new Address(config.advertise().host(), address.port())
              : config.advertise());
    } catch (CompletionException _) {
      // It was closed first.
      return;
    }
    Map<String, Engine> engines = new HashMap<>(otherEngines);
    engines.put(Terms.NATIVE, engine);
    Jobs jobs =
        new Jobs(
            new CorroboratedCatalog(catalog, membership.view()),
            membership.view(),
            engines,
            new JobOptions(
                config.maxQueued(), config.data().resolve("spools"), JobOptions.DEFAULT_PATIENCE));
    Running started =
        new Running(
            jobs,
            new Routine(
                "taking over jobs",
                () -> {
                  jobs.tend();
                  return TICK;
                }),
            new Upkeep(catalog, membership, Pace.of(config.copyDeadline())));
    started.tending().start();
    warm.join();
    if (!running.complete(started)) {
      started.close();
    }
  }

  /** Its unfinished jobs are left for another coordinator to take over. */
  @Override
  public void close() {
    if (!running.cancel(false)) {
      running.resultNow().close();
    }
    engine.close();
    membership.close();
    transport.close();
  }
}
