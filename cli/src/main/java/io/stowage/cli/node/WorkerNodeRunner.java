package io.stowage.cli.node;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.metric.WorkCounter;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.remote.CoordinatorDiscovery;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.worker.node.MachineLoadMeter;
import io.stowage.worker.node.PaceMeter;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerNode;
import io.stowage.worker.replica.ComputedCopyMode;
import io.stowage.worker.thread.ProcessPriorities;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** Runs a worker. It first asks the catalog for the coordinators' addresses. */
record WorkerNodeRunner(WorkerNode worker) implements RunningNode {
  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final int TRIES_BEFORE_LOGGING = 25;

  static RunningNode start(NodeLaunchSpec node, ClusterSecrets secrets)
      throws InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(WorkerNodeRunner::uncaught);
    ProcessPriorities.enable();
    if (new NodeMemoryBudget(node.memory()).isSmall()) {
      System.getLogger(WorkerNodeRunner.class.getName())
          .log(
              System.Logger.Level.WARNING,
              "with %s of memory this worker has no room for the optimizing compiler, and its tasks take two to three times as long; give it at least %s"
                  .formatted(node.memory(), NodeMemoryBudget.SMALL_PROCESS_LIMIT));
    }
    return new WorkerNodeRunner(
        WorkerNode.start(
            new WorkerConfig(
                node.name(),
                node.listen(),
                node.advertise(),
                awaitCoordinators(node, secrets),
                node.seeds(),
                node.machine(),
                node.rack(),
                node.cores(),
                new NodeMemoryBudget(node.memory()).operators().bytes(),
                node.folders(),
                secrets,
                node.kernel(),
                computedCopyMode(),
                new MachineLoadMeter()),
            PaceMeter.start()));
  }

  private static ComputedCopyMode computedCopyMode() {
    String name = System.getenv().getOrDefault("STOWAGE_COMPUTED_COPIES", "").strip();
    try {
      return name.isEmpty()
          ? ComputedCopyMode.AUTO
          : ComputedCopyMode.valueOf(name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          "STOWAGE_COMPUTED_COPIES must be auto, always or never, not " + name,
          e);
    }
  }

  @Override
  public boolean isUp() {
    return worker.isUp();
  }

  @Override
  public void addMetrics(PrometheusMetrics metrics) {
    WorkerLoad load = worker.load();
    metrics.gauge(
        "stowage_busy_cores", "Cores that are running a task.", load.activity().busyCores());
    metrics.gauge("stowage_tasks_per_core", "Unfinished tasks for each core.", load.tasksPerCore());
    metrics.gauge(
        "stowage_link_pressure",
        "The share of time in which transfers wait for the link.",
        load.link().pressure());
    metrics.gauge(
        "stowage_cordoned",
        "Whether it is to get no new tasks.",
        worker.cordon().state().isCordoned() ? 1 : 0);
    metrics.gauge("stowage_failed_disks", "Disks that are out of use.", worker.failedDisks());
    metrics.counter(
        "stowage_computed_copy_bytes_total",
        "Bytes of copies that were computed here instead of being received.",
        worker.computedCopies().bytes());
    metrics.counter(
        "stowage_computed_copy_differences_total",
        "Tasks whose computed copies differed from the writer's files, and were discarded.",
        worker.computedCopies().differences());
    for (WorkCounter counter : WorkCounter.values()) {
      metrics.counter(counter.metric(), counter.description(), counter.total());
    }
  }

  @Override
  public void close() {
    try {
      worker.cordon().prepareToStop();
    } finally {
      worker.close();
    }
  }

  /**
   * An error in a task or a call is caught there, and fails only that task or call. An Error that
   * ends a thread would leave a worker that looks alive but does not fully work, so the process
   * exits.
   */
  private static void uncaught(Thread thread, Throwable failure) {
    try {
      System.getLogger(WorkerNodeRunner.class.getName())
          .log(System.Logger.Level.ERROR, "thread " + thread.getName() + " has ended", failure);
    } finally {
      if (failure instanceof Error) {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  /** Waits for as long as it takes: nodes may be started in any order. */
  private static List<NodeAddress> awaitCoordinators(NodeLaunchSpec node, ClusterSecrets secrets)
      throws InterruptedException {
    try (RpcTransport transport = new RpcTransport(secrets)) {
      CoordinatorDiscovery discovery = new CoordinatorDiscovery(transport, node.seeds());
      for (int tries = 1; ; tries++) {
        List<NodeAddress> coordinators = discovery.coordinators();
        if (!coordinators.isEmpty()) {
          return coordinators;
        }
        if (tries == TRIES_BEFORE_LOGGING) {
          System.getLogger(WorkerNodeRunner.class.getName())
              .log(
                  System.Logger.Level.INFO,
                  "waiting for the catalog at %s to name a coordinator".formatted(node.seeds()));
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
