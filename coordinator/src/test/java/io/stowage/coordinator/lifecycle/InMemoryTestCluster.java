package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.coordinator.engine.ForwardingAttemptExecution;
import io.stowage.coordinator.membership.ClusterView;
import io.stowage.coordinator.replay.CommandRecorder;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementCancellation;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.coordinator.request.StatementRequest;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.coordinator.statement.AttemptContext;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.engine.AttemptExecution;
import io.stowage.protocol.engine.ClusterLoad;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.sql.statement.StatementParser;
import io.stowage.worker.core.OperatorObserverFactory;
import io.stowage.worker.local.InProcessEngine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A catalog, production workers and any number of coordinators, in one process and without sockets.
 */
public final class InMemoryTestCluster implements AutoCloseable {
  private static final long MEMORY = 128 << 20;

  private static final Pattern FILE_NAME = Pattern.compile("(\\d+)-(\\d+)-(\\d+)\\.\\w+");

  private final Path folder;
  private volatile Duration skipped = Duration.ZERO;
  private final InMemoryCatalog catalog =
      new InMemoryCatalog(() -> Instant.now().plus(skipped), CommandRecorder.ifAskedFor());
  private final InProcessEngine engine;
  private final List<TestCoordinator> coordinators = new ArrayList<>();
  private final Set<WorkerId> losingNextPing = ConcurrentHashMap.newKeySet();

  /** The workers that fail the copies which a coordinator orders. */
  final Set<WorkerId> takingNoCopies = ConcurrentHashMap.newKeySet();

  /** The workers to which the copies that a coordinator orders never end. */
  final Set<WorkerId> stallingCopies = ConcurrentHashMap.newKeySet();

  /** The workers that are known to be silent. They answer no ping. */
  final Set<WorkerId> silent = ConcurrentHashMap.newKeySet();

  /** The workers whose heartbeats are on time, and that answer no ping unless they have ended. */
  final Set<WorkerId> busy = ConcurrentHashMap.newKeySet();

  /** The workers that answer each ping after a second. */
  final Set<WorkerId> slow = ConcurrentHashMap.newKeySet();

  /** Whether the worker whose rows a coordinator reads next dies just before. */
  final AtomicBoolean killsNextHolderOfRows = new AtomicBoolean();

  /**
   * Stands between a coordinator and the catalog. It may act before or after a call, or lose it.
   */
  interface CatalogInterceptor {
    CatalogInterceptor NONE = (_, call) -> call.get();

    Object pass(CatalogRequest<?> request, Supplier<Object> call);
  }

  /** One coordinator. */
  final class TestCoordinator implements Catalog {
    final ClusterView view;
    final JobService jobs;
    volatile CatalogInterceptor interceptor = CatalogInterceptor.NONE;

    private TestCoordinator(String name, int maxQueued, Duration planningTime) {
      view =
          new ClusterView(
              this,
              () ->
                  new MembershipCatalogCommand.RegisterCoordinator(
                      name, NodeAddress.loopback(1), name, UUID.randomUUID().toString()),
              _ -> {});
      view.refresh();
      jobs =
          new JobService(
              this,
              view,
              Map.of(JobSettings.NATIVE, InMemoryTestCluster.this::openAttempt),
              new JobServiceOptions(
                  maxQueued, folder.resolve(name), Duration.ofMillis(200), planningTime));
    }

    @Override
    @SuppressWarnings("unchecked") // An interceptor answers with what the call did.
    public <R> R call(CatalogRequest<R> request) {
      return (R) interceptor.pass(request, () -> catalog.call(request));
    }

    /** Acts once, just before the first request of a kind reaches the catalog. */
    void before(Class<?> kind, Runnable action) {
      AtomicBoolean fired = new AtomicBoolean();
      interceptor =
          (request, call) -> {
            if (kind.isInstance(request) && !fired.getAndSet(true)) {
              action.run();
            }
            return call.get();
          };
    }

    SessionTestClient connect(String user) {
      return new SessionTestClient(
          new ClientSession(
              catalog.call(new CatalogQuery.ReadUser(user)).orElseThrow().principal(), jobs));
    }

    /** Runs a statement as a background job. */
    void runAsSystem(String sql) {
      var _ =
          jobs.execute(
              new StatementRequest(
                  JobSettings.defaultsFor(UserIdentity.SYSTEM),
                  StatementParser.parseOne(sql),
                  List.of(),
                  Duration.ZERO),
              new StatementCancellation());
    }

    void tick() {
      view.refresh();
      jobs.tick();
    }
  }

  /**
   * Starts workers w0, w1 and so on, each on a machine of its own, and one coordinator. The first
   * two jobs create the users ann and bob, of whom bob is a superuser. Everybody may create in
   * public and in the database.
   */
  public InMemoryTestCluster(Path folder, int workers) {
    this(folder, workers, _ -> {});
  }

  /** {@code prepare} is given the catalog before any node has registered. */
  InMemoryTestCluster(Path folder, int workers, Consumer<Catalog> prepare) {
    this(
        folder,
        workers,
        prepare.andThen(InMemoryTestCluster::keepOpen),
        "CREATE USER ann; CREATE USER bob SUPERUSER");
  }

  /** A catalog that is given its version before a node founds it counts as upgraded. */
  private static void keepOpen(Catalog catalog) {
    catalog.call(
        new MembershipCatalogCommand.RaiseClusterVersion(SoftwareRelease.CURRENT.newestVersion()));
  }

  /** A cluster with no user but the admin, and no grants. */
  static InMemoryTestCluster asInstalled(Path folder, int workers) {
    return new InMemoryTestCluster(folder, workers, _ -> {}, "");
  }

  private InMemoryTestCluster(Path folder, int workers, Consumer<Catalog> prepare, String setUp) {
    this(folder, workers, 1, prepare, setUp);
  }

  static InMemoryTestCluster withCores(Path folder, int workers, int cores) {
    return new InMemoryTestCluster(
        folder,
        workers,
        cores,
        InMemoryTestCluster::keepOpen,
        "CREATE USER ann; CREATE USER bob SUPERUSER");
  }

  private InMemoryTestCluster(
      Path folder, int workers, int cores, Consumer<Catalog> prepare, String setUp) {
    this.folder = folder;
    prepare.accept(catalog);
    engine = new InProcessEngine(folder, workers, cores, MEMORY);
    for (WorkerId id : engine.workers()) {
      RegisteredWorker joining =
          catalog.call(
              new MembershipCatalogCommand.RegisterWorker(
                  new WorkerSpec(id, NodeAddress.loopback(1), "m" + id, "", cores, MEMORY),
                  id.name()));
      catalog.call(
          new MembershipCatalogCommand.ReportInventory(id, joining.incarnation(), List.of()));
    }
    addCoordinator(JobServiceOptions.DEFAULT_MAX_QUEUED);
    first().connect(BuiltInUsers.ADMIN).run(setUp);
  }

  /** What sessions of the first coordinator talk to. */
  public StatementExecutor backend() {
    return first().jobs;
  }

  TestCoordinator first() {
    return coordinators.getFirst();
  }

  TestCoordinator addCoordinator(int maxQueued) {
    return addCoordinator(maxQueued, Duration.ofDays(1));
  }

  TestCoordinator addCoordinator(int maxQueued, Duration planningTime) {
    coordinators.add(new TestCoordinator("c" + coordinators.size(), maxQueued, planningTime));
    return coordinators.getLast();
  }

  SessionTestClient connect() {
    return first().connect("ann");
  }

  Catalog catalog() {
    return catalog;
  }

  CatalogImage catalogImage() {
    return catalog.image();
  }

  /** Moves the catalog's time forward. */
  synchronized void advanceClock(Duration time) {
    skipped = skipped.plus(time);
  }

  InProcessEngine engine() {
    return engine;
  }

  /** The files on the workers' disks that contain a text, and that no worker may delete. */
  List<Path> keptFilesWith(String text) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path file : all.toList()) {
        Matcher name = FILE_NAME.matcher(file.getFileName().toString());
        if (name.matches() && Files.readString(file, StandardCharsets.ISO_8859_1).contains(text)) {
          var id =
              new FileId(
                  Long.parseLong(name.group(1)),
                  Integer.parseInt(name.group(2)),
                  Integer.parseInt(name.group(3)));
          var worker = new WorkerId(folder.relativize(file).getName(0).toString());
          if (catalog.call(new CatalogQuery.FindGarbage(worker, 0, List.of(id))).dead().isEmpty()) {
            found.add(file);
          }
        }
      }
    }
    return found;
  }

  TableManifest manifest(String table) {
    return catalog.call(new CatalogQuery.ReadManifest(table)).orElseThrow();
  }

  /** Why jobs fell back to the naive plan, a line for each. */
  String fallbacks() {
    return catalog
        .allJobs()
        .flatMap(job -> job.metrics().fallback().stream())
        .collect(Collectors.joining("\n"));
  }

  /** Makes the copies that the catalog asks for. */
  void repair() {
    ReplicaRepairList wanted = catalog.call(new CatalogQuery.FindRepairs(CatalogQuery.MAX_PAGE));
    try (AttemptExecution copies = engine.open(AttemptContext.unlistedAttempt())) {
      for (ReplicaRepairList.FileRepair repair : wanted.repairs()) {
        for (WorkerId target : repair.targets()) {
          if (copies.copy(repair.file(), repair.file().holders().getFirst(), target).join()) {
            long incarnation = catalog.topology().worker(target).orElseThrow().incarnation();
            catalog.call(
                new ReplicaCatalogCommand.AddReplicas(
                    List.of(
                        new ReplicaReport(
                            target, incarnation, wanted.asOf(), List.of(repair.file().id())))));
          }
        }
      }
    }
  }

  /** Kills a worker, and has the catalog know it. */
  void killAndDeclareDead(WorkerId id) {
    engine.kill(id);
    catalog.call(
        new MembershipCatalogCommand.DeclareWorkerDead(
            id, catalog.topology().worker(id).orElseThrow().incarnation()));
  }

  List<FileId> storedOn(WorkerId id) {
    return engine.link(id).store().inventory().stream().map(entry -> entry.id()).toList();
  }

  void deleteFrom(WorkerId id, FileId file) {
    engine.link(id).store().delete(file);
  }

  void restart(WorkerId id) {
    killAndDeclareDead(id);
    engine.restart(id);
    RegisteredWorker joining =
        catalog.call(
            new MembershipCatalogCommand.RegisterWorker(
                catalog.topology().worker(id).orElseThrow().spec(), UUID.randomUUID().toString()));
    catalog.call(
        new MembershipCatalogCommand.ReportInventory(id, joining.incarnation(), storedOn(id)));
    first().view.refresh();
  }

  /** The coordinator goes on running, as after a pause. */
  void declareDead(TestCoordinator coordinator) {
    catalog.call(new MembershipCatalogCommand.DeclareCoordinatorDead(coordinator.view.self()));
  }

  void loseNextPing(WorkerId id) {
    losingNextPing.add(id);
  }

  private AttemptExecution openAttempt(long attempt) {
    return new ForwardingAttemptExecution(engine.open(attempt)) {
      @Override
      public CompletableFuture<Boolean> copy(DataFile file, WorkerId from, WorkerId to) {
        if (stallingCopies.contains(to)) {
          return new CompletableFuture<>();
        }
        return takingNoCopies.contains(to)
            ? CompletableFuture.completedFuture(false)
            : super.copy(file, from, to);
      }

      @Override
      public Stream<EncodedResultRows> read(
          TaskOutput output, List<DataType> types, ResultRowFormat form) {
        if (killsNextHolderOfRows.getAndSet(false)) {
          killAndDeclareDead(output.worker());
        }
        return super.read(output, types, form);
      }

      @Override
      public ClusterLoad clusterLoad() {
        ClusterLoad real = super.clusterLoad();
        return Reflection.newProxy(
            ClusterLoad.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isSilent" -> silent.contains(arguments[0]);
                  default -> method.invoke(real, arguments);
                });
      }

      @Override
      public CompletableFuture<Boolean> ping(WorkerId worker) {
        if (silent.contains(worker)) {
          return new CompletableFuture<>();
        }
        if (slow.contains(worker)) {
          return super.ping(worker)
              .thenApplyAsync(runs -> runs, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
        }
        if (busy.contains(worker)) {
          return super.ping(worker)
              .thenCompose(
                  runs ->
                      runs ? new CompletableFuture<>() : CompletableFuture.completedFuture(false));
        }
        return losingNextPing.remove(worker)
            ? CompletableFuture.completedFuture(false)
            : super.ping(worker);
      }
    };
  }

  /** Holds every task at its start, until the result is closed. */
  PausePoint holdTasks() {
    PausePoint hold = new PausePoint();
    engine.observe(
        (stage, task) -> {
          hold.stay();
          return OperatorObserverFactory.NONE.of(stage, task);
        });
    return hold;
  }

  /** A point at which threads wait. */
  static final class PausePoint implements AutoCloseable {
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
      new StatementCancellation().sleep(Duration.ofMillis(5));
    }
  }

  @Override
  public void close() {
    coordinators.forEach(node -> node.jobs.close());
    engine.close();
  }

  /**
   * Deletes from the workers' disks every file that no table and no pin keeps. Returns how many.
   */
  int deleteUnpinnedFiles() {
    int deleted = 0;
    for (WorkerId worker : engine.workers()) {
      var store = engine.link(worker).store();
      List<FileId> stored = store.inventory().stream().map(entry -> entry.id()).toList();
      List<FileId> dead =
          catalogWithoutHistory().call(new CatalogQuery.FindGarbage(worker, 0, stored)).dead();
      dead.forEach(store::delete);
      deleted += dead.size();
    }
    return deleted;
  }

  /** Evicts all kept versions first, so that only tables and pins keep files. */
  Catalog catalogWithoutHistory() {
    catalog().call(new HistoryCatalogCommand.EvictHistory(Map.of(), 0));
    return catalog();
  }
}
