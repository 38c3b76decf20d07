package io.stowage.coordinator.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.coordinator.membership.View;
import io.stowage.coordinator.order.Backend;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.session.Session;
import io.stowage.model.access.Users;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.Address;
import io.stowage.worker.core.Observers;
import io.stowage.worker.local.LocalEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * A catalog, production workers and any number of coordinators, in one process and without sockets.
 */
public final class TestCluster implements AutoCloseable {
  private static final int CORES = 1;
  private static final long MEMORY = 128 << 20;

  private final Path folder;
  private volatile Duration skipped = Duration.ZERO;
  private final InMemoryCatalog catalog = new InMemoryCatalog(() -> Instant.now().plus(skipped));
  private final LocalEngine engine;
  private final List<Node> coordinators = new ArrayList<>();

  /**
   * Stands between a coordinator and the catalog. It may act before or after a call, or lose it.
   */
  interface Tap {
    Tap NONE = (_, call) -> call.get();

    Object pass(Request<?> request, Supplier<Object> call);
  }

  /** One coordinator. */
  final class Node implements Catalog {
    final View view;
    final Jobs jobs;
    volatile Tap tap = Tap.NONE;

    private Node(String name, int maxQueued) {
      view =
          new View(
              this,
              () ->
                  new NodeCommand.RegisterCoordinator(
                      name, Address.loopback(1), name, UUID.randomUUID().toString()),
              _ -> {});
      view.refresh();
      jobs =
          new Jobs(
              this,
              view,
              Map.of(Terms.NATIVE, engine),
              new JobOptions(maxQueued, folder.resolve(name), Duration.ofMillis(200)));
    }

    @Override
    @SuppressWarnings("unchecked") // A tap answers with what the call did.
    public <R> R call(Request<R> request) {
      return (R) tap.pass(request, () -> catalog.call(request));
    }

    /** Acts once, just before the first request of a kind reaches the catalog. */
    void before(Class<?> kind, Runnable action) {
      AtomicBoolean fired = new AtomicBoolean();
      tap =
          (request, call) -> {
            if (kind.isInstance(request) && !fired.getAndSet(true)) {
              action.run();
            }
            return call.get();
          };
    }

    Client connect(String user) {
      return new Client(
          new Session(catalog.call(new Query.ReadUser(user)).orElseThrow().principal(), jobs));
    }

    void tend() {
      view.refresh();
      jobs.tend();
    }
  }

  /**
   * Starts workers w0, w1 and so on, each on a machine of its own, and one coordinator. The first
   * two jobs create the users ann and bob, of whom bob is a superuser.
   */
  public TestCluster(Path folder, int workers) {
    this.folder = folder;
    engine = new LocalEngine(folder, workers, CORES, MEMORY);
    for (WorkerId id : engine.workers()) {
      Worker joining =
          catalog.call(
              new NodeCommand.RegisterWorker(
                  new WorkerSpec(id, Address.loopback(1), "m" + id, "", CORES, MEMORY), id.name()));
      catalog.call(new NodeCommand.ReportInventory(id, joining.incarnation(), List.of()));
    }
    addCoordinator(JobOptions.DEFAULT_MAX_QUEUED);
    first().connect(Users.ADMIN).run("CREATE USER ann; CREATE USER bob SUPERUSER");
  }

  /** What sessions of the first coordinator talk to. */
  public Backend backend() {
    return first().jobs;
  }

  Node first() {
    return coordinators.getFirst();
  }

  Node addCoordinator(int maxQueued) {
    coordinators.add(new Node("c" + coordinators.size(), maxQueued));
    return coordinators.getLast();
  }

  Client connect() {
    return first().connect("ann");
  }

  Catalog catalog() {
    return catalog;
  }

  /** Moves the catalog's time forward. */
  synchronized void skip(Duration time) {
    skipped = skipped.plus(time);
  }

  LocalEngine engine() {
    return engine;
  }

  Manifest manifest(String table) {
    return catalog.call(new Query.ReadManifest(table)).orElseThrow();
  }

  /** Why jobs fell back to the naive plan, a line for each. */
  String fallbacks() {
    return catalog
        .allJobs()
        .flatMap(job -> job.figures().fallback().stream())
        .collect(Collectors.joining("\n"));
  }

  /** Kills a worker, and has the catalog know it. */
  void bury(WorkerId id) {
    engine.kill(id);
    catalog.call(
        new NodeCommand.DeclareWorkerDead(
            id, catalog.topology().worker(id).orElseThrow().incarnation()));
  }

  /** Holds every task at its start, until the result is closed. */
  Hold holdTasks() {
    Hold hold = new Hold();
    engine.observe(
        (stage, task) -> {
          hold.stay();
          return Observers.NONE.of(stage, task);
        });
    return hold;
  }

  /** A point at which threads wait. */
  static final class Hold implements AutoCloseable {
    private final CompletableFuture<Boolean> reached = new CompletableFuture<>();
    private final CompletableFuture<Boolean> released =
        new CompletableFuture<Boolean>().completeOnTimeout(true, 1, TimeUnit.MINUTES);

    void stay() {
      reached.complete(true);
      released.join();
    }

    void awaitArrival() {
      eventually(reached::isDone);
    }

    @Override
    public void close() {
      released.complete(true);
    }
  }

  public static void eventually(BooleanSupplier condition) {
    long end = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(end - System.nanoTime()).as("time left to wait").isPositive();
      new Cancellation().sleep(Duration.ofMillis(5));
    }
  }

  @Override
  public void close() {
    coordinators.forEach(node -> node.jobs.close());
    engine.close();
  }
}
