package io.stowage.coordinator.node;

import com.google.common.collect.Maps;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.activity.ClusterActivity;
import io.stowage.coordinator.activity.ClusterLoadHistory;
import io.stowage.coordinator.activity.LocalActivity;
import io.stowage.coordinator.admission.AdmissionQueue;
import io.stowage.coordinator.lifecycle.JobService;
import io.stowage.coordinator.lifecycle.JobServiceOptions;
import io.stowage.coordinator.maintenance.AuditJobGenerator;
import io.stowage.coordinator.maintenance.CompactionJobGenerator;
import io.stowage.coordinator.maintenance.MaintenanceJobGenerator;
import io.stowage.coordinator.maintenance.MaintenanceRunner;
import io.stowage.coordinator.maintenance.MirrorKeeper;
import io.stowage.coordinator.maintenance.RangeGrowthJobGenerator;
import io.stowage.coordinator.maintenance.RegroupJobGenerator;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.coordinator.maintenance.ViewRebinder;
import io.stowage.coordinator.membership.ClusterMembership;
import io.stowage.coordinator.membership.WorkerConfirmedCatalog;
import io.stowage.coordinator.repair.RepairSettings;
import io.stowage.coordinator.repair.ReplicaMaintenance;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.model.access.DirectoryUser;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.disk.FolderLock;
import io.stowage.protocol.dispatch.NativeEngine;
import io.stowage.protocol.engine.ExecutionEngine;
import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.link.PeriodicTask;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import io.stowage.protocol.remote.CoordinatorActivityRpc;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** A running coordinator: its catalog client, its cluster membership, and its jobs. */
public final class CoordinatorNode implements AutoCloseable {
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration HISTORY_INTERVAL = Duration.ofSeconds(2);

  /** Describing the plans of finished jobs may take at most a tenth of one core. */
  private static final Duration PLAN_TIME_PER_TICK = TICK.dividedBy(10);

  /** After an upgrade. Beyond this it takes jobs, and binds the remaining views meanwhile. */
  private static final Duration LONGEST_WAIT_FOR_VIEWS = Duration.ofSeconds(20);

  private final RpcTransport transport;
  private final Catalog catalog;
  private final FolderLock lock;
  private final LoginAccountLookup logins;
  private final ClusterMembership membership;
  private final NativeEngine engine;
  private final LocalActivity localActivity;
  private final NodeAddress address;
  private final CompletableFuture<RunningServices> running = new CompletableFuture<>();

  /** The services that can start only once the catalog has answered. */
  private record RunningServices(
      JobService jobs, List<PeriodicTask> tasks, ReplicaMaintenance replicaMaintenance) {
    void close() {
      tasks.forEach(PeriodicTask::close);
      jobs.close();
      replicaMaintenance.close();
    }
  }

  private CoordinatorNode(CoordinatorConfig config, FolderLock lock) {
    this.lock = lock;
    localActivity = new LocalActivity(Optional.of(config.data().resolve("plans")));
    JoinedCatalogIdentityFile joined =
        JoinedCatalogIdentityFile.in(config.data(), config.secrets().clusterId());
    transport = new RpcTransport(config.secrets());
    catalog =
        new RemoteCatalog(
            transport, config.seeds(), RemoteCatalog.DEFAULT_TIMEOUT, Optional.of(joined));
    logins = new LoginAccountLookup(catalog);
    membership =
        new ClusterMembership(
            catalog, transport, config.name(), config.machine(), joined::remember);
    try {
      address =
          transport.serve(
              config.listen(), membership.service(), CoordinatorActivityRpc.serve(localActivity));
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
  public static CoordinatorNode start(
      CoordinatorConfig config, Map<String, ExecutionEngine> otherEngines) {
    // A second coordinator on the folder would delete the input of the first one's COPYs.
    FolderLock lock = FolderLock.take(config.data(), "coordinator");
    try {
      CoordinatorNode node = new CoordinatorNode(config, lock);
      Thread.ofVirtual().name("joining").start(() -> node.join(config, otherEngines));
      return node;
    } catch (RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Where it listens for other nodes. */
  public NodeAddress address() {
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
  public ClientSession session(UserIdentity user) {
    requireUp();
    return new ClientSession(user, running.resultNow().jobs());
  }

  /** What a created user's password is checked against. Throws 57P03 if that cannot be known. */
  public Optional<LoginAccount> accountOf(String user) {
    requireUp();
    return logins.accountOf(user);
  }

  /** See {@link LoginAccountLookup#admit}. */
  public LoginAccount admit(DirectoryUser user) {
    requireUp();
    return logins.admit(user, running.resultNow().jobs());
  }

  private void requireUp() {
    if (!isUp()) {
      throw new StowageException(
          SqlState.CANNOT_CONNECT_NOW,
          "the coordinator is starting, or waiting for the catalog; "
              + membership.catalogFailure().orElse("try again shortly"));
    }
  }

  /** Empty until it {@link #isUp()}. */
  public Optional<CoordinatorStatistics> statistics() {
    if (!isUp()) {
      return Optional.empty();
    }
    AdmissionQueue queue = running.resultNow().jobs().queue();
    return Optional.of(
        new CoordinatorStatistics(
            queue.runningJobs(),
            queue.queuedJobs(),
            localActivity.totals(),
            localActivity.jobTimes(),
            membership.topology(),
            Maps.transformValues(
                membership.topology().workers(), membership.loadMonitor()::condition),
            localActivity.repairs().size()));
  }

  public Catalog catalog() {
    return catalog;
  }

  private void join(CoordinatorConfig config, Map<String, ExecutionEngine> otherEngines) {
    var warm = CompletableFuture.runAsync(PlannerWarmUp::run, Thread::startVirtualThread);
    try {
      membership.start(
          config.advertise().port() == 0
              ? new NodeAddress(config.advertise().host(), address.port())
              : config.advertise());
    } catch (CompletionException _) {
      // It was closed first.
      return;
    }
    Map<String, ExecutionEngine> engines = new HashMap<>(otherEngines);
    engines.put(JobSettings.NATIVE, engine);
    ClusterActivity activity =
        new ClusterActivity(
            membership.view(),
            localActivity,
            peer -> new CoordinatorActivityRpc(transport, peer),
            membership.loadMonitor(),
            new ClusterLoadHistory());
    JobService jobs =
        new JobService(
            new WorkerConfirmedCatalog(catalog, membership.view()),
            activity,
            engines,
            new JobServiceOptions(
                config.maxQueued(),
                config.data().resolve("spools"),
                JobServiceOptions.DEFAULT_PATIENCE,
                JobServiceOptions.DEFAULT_PLANNING_TIME));
    List<PeriodicTask> tasks = new ArrayList<>(activityTasks(activity));
    tasks.add(
        new PeriodicTask(
            "taking over jobs",
            () -> {
              jobs.tick();
              return TICK;
            }));
    tasks.add(
        new PeriodicTask(
            "following the job history",
            () -> {
              var _ = jobs.workload().catchUp();
              return HISTORY_INTERVAL;
            }));
    tasks.add(
        new PeriodicTask(
            "deleting old plans",
            () -> {
              catalog
                  .jobs(new CatalogQuery.ListJobs(JobFilter.ALL, false, false, 1))
                  .findFirst()
                  .ifPresent(oldest -> localActivity.keepPlansFrom(oldest.id()));
              return Duration.ofMinutes(1);
            }));
    var viewsAreBound = new CompletableFuture<Boolean>();
    tasks.add(
        new PeriodicTask(
            "binding views again",
            () -> {
              new ViewRebinder(catalog).run();
              viewsAreBound.complete(true);
              // A catalog that is restored from an older backup migrates while this node runs.
              return HISTORY_INTERVAL;
            }));
    MaintenanceRunner maintenance =
        new MaintenanceRunner(
            catalog, membership.view(), jobs, () -> Duration.ofNanos(System.nanoTime()));
    maintenancePlanners(config, jobs)
        .forEach(
            (name, planner) -> tasks.add(new PeriodicTask(name, () -> maintenance.step(planner))));
    var mirrors =
        new MirrorKeeper(
            catalog,
            membership.view(),
            jobs.workload(),
            worker -> membership.loadMonitor().activity(worker).spareDiskBytes(),
            () -> Duration.ofNanos(System.nanoTime()));
    tasks.add(new PeriodicTask("mirroring busy groups", mirrors::step));
    RunningServices started =
        new RunningServices(
            jobs,
            tasks,
            new ReplicaMaintenance(
                catalog,
                membership,
                RepairSettings.of(config.copyDeadline()),
                mirrors::isInMirror));
    localActivity.watchRepairs(started.replicaMaintenance()::repairsUnderWay);
    tasks.forEach(PeriodicTask::start);
    warm.join();
    var _ =
        viewsAreBound
            .completeOnTimeout(false, LONGEST_WAIT_FOR_VIEWS.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    if (!running.complete(started)) {
      started.close();
    }
  }

  private static List<PeriodicTask> activityTasks(ClusterActivity activity) {
    return List.of(
        new PeriodicTask(
            "keeping recent plans",
            () -> {
              activity.local().compressPlans(PLAN_TIME_PER_TICK);
              return TICK;
            }),
        new PeriodicTask(
            "recording the workers' load",
            () -> {
              activity
                  .loadHistory()
                  .read(Instant.now(), activity.view().topology(), activity.workerLoad());
              return CoordinatorApi.HEARTBEAT;
            }));
  }

  /** The kinds of background work, by the names that the log uses for them. */
  private Map<String, MaintenanceJobGenerator> maintenancePlanners(
      CoordinatorConfig config, JobService jobs) {
    return Map.of(
        "compaction",
        new CompactionJobGenerator(catalog, () -> Duration.ofNanos(System.nanoTime())),
        "archiving the audit",
        new AuditJobGenerator(catalog),
        "splitting range partitions",
        new RangeGrowthJobGenerator(catalog, () -> Duration.ofNanos(System.nanoTime())),
        "regrouping tables",
        new RegroupJobGenerator(
            catalog,
            membership.view()::topology,
            jobs.workload(),
            membership.loadMonitor()::tasksPerCore,
            membership.loadMonitor()::networkMayDelay,
            () -> Duration.ofNanos(System.nanoTime())),
        "choosing second layouts",
        new SecondLayoutJobGenerator(
            catalog, membership.view(), jobs.workload(), config.layoutBudgetPercent()));
  }

  /** Its unfinished jobs are left for another coordinator to take over. */
  @Override
  public void close() {
    if (!running.cancel(false)) {
      running.resultNow().close();
    }
    localActivity.compressPlans(Duration.ofSeconds(1));
    engine.close();
    membership.close();
    transport.close();
    lock.close();
  }
}
