package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.catalog.SimulatedCatalogGroup;
import io.stowage.acceptance.simulation.machine.SimulatedDisk;
import io.stowage.acceptance.simulation.machine.SimulatedNetwork;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.maintenance.SecondLayoutJobGenerator;
import io.stowage.coordinator.node.CoordinatorConfig;
import io.stowage.coordinator.node.CoordinatorNode;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerPace;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.security.CredentialKey;
import io.stowage.worker.membership.WorkerCordon;
import io.stowage.worker.node.PaceSource;
import io.stowage.worker.node.WorkerConfig;
import io.stowage.worker.node.WorkerNode;
import io.stowage.worker.replica.ComputedCopyMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Three or five catalog members, two or three coordinators, and workers on four or five machines.
 */
final class SimulatedCluster {
  private static final ClusterSecrets SECRETS =
      new ClusterSecrets(
          new UUID(0, 0),
          "admin",
          () -> {
            throw new AssertionError("the simulated network uses no certificates");
          },
          new CredentialKey("0".repeat(64)));
  private static final int SLOW_BEATS = 10;
  private static final int TURNS_AT_BEING_SLOW = 12;
  private static final long WORKER_MEMORY = 256 << 20;
  private static final int MAX_QUEUED = 100;

  /** A worker's identity, machine and disk, which outlast its processes. */
  record WorkerHost(WorkerId id, String machine, SimulatedDisk disk) {}

  /** A coordinator's process, and the coordinator in it once it has started. */
  record CoordinatorProcess(SimulatedProcess node, CompletableFuture<CoordinatorNode> coordinator) {
    boolean isUp() {
      return node.isAlive() && coordinator.isDone() && coordinator.resultNow().isUp();
    }
  }

  final SimulatedNetwork network;
  final SimulatedCatalogGroup catalog;
  final List<WorkerHost> hosts = new ArrayList<>();
  final List<String> coordinators;
  private final SimulationEventLoop simulation;
  private final Map<String, CoordinatorProcess> coordinatorProcesses = new TreeMap<>();
  private final Map<String, SimulatedDisk> coordinatorDisks = new TreeMap<>();
  private final Map<Long, List<Long>> ownerCrashesByJob = new TreeMap<>();
  private final Map<WorkerId, SimulatedProcess> workers = new TreeMap<>();

  private final Map<WorkerId, WorkerCordon> cordons = new TreeMap<>();
  private final ComputedCopyMode computedCopies;
  private final List<WorkerNode> startedWorkers = new ArrayList<>();

  SimulatedCluster(SimulationEventLoop simulation) {
    this(simulation, ComputedCopyMode.AUTO);
  }

  SimulatedCluster(SimulationEventLoop simulation, ComputedCopyMode computedCopies) {
    this.computedCopies = computedCopies;
    this.simulation = simulation;
    network = new SimulatedNetwork(simulation);
    catalog = new SimulatedCatalogGroup(simulation, network, simulation.anyOf(List.of(3, 3, 5)));
    coordinators =
        IntStream.range(0, simulation.random().nextInt(2, 4)).mapToObj(i -> "coord" + i).toList();
    int machines = simulation.random().nextInt(4, 6);
    for (int i = 0, count = machines + simulation.random().nextInt(2); i < count; i++) {
      hosts.add(
          new WorkerHost(new WorkerId("w" + i), "m" + i % machines, new SimulatedDisk(simulation)));
    }
  }

  void startCoordinator(String name) {
    SimulatedDisk disk = coordinatorDisks.computeIfAbsent(name, _ -> new SimulatedDisk(simulation));
    CoordinatorProcess target =
        new CoordinatorProcess(
            new SimulatedProcess(simulation, network, name, Optional.of(disk)),
            new CompletableFuture<>());
    List<NodeAddress> seeds =
        catalog.nodes().stream().map(process -> address(process.name())).toList();
    var config =
        new CoordinatorConfig(
            name,
            address(name),
            address(name),
            seeds,
            name,
            disk.root(),
            SECRETS,
            MAX_QUEUED,
            Duration.ofHours(1),
            SecondLayoutJobGenerator.DEFAULT_BUDGET_PERCENT);
    coordinatorProcesses.put(name, target);
    var _ = target.node().watch(() -> noteCrashOf(name));
    target.node().start(() -> target.coordinator().complete(CoordinatorNode.start(config)));
  }

  private void noteCrashOf(String coordinator) {
    for (JobRecord job : jobsIn(JobState.RUNNING)) {
      if (job.owner().name().equals(coordinator)) {
        ownerCrashesByJob.computeIfAbsent(job.id(), _ -> new ArrayList<>()).add(simulation.nanos());
      }
    }
  }

  List<JobRecord> jobsIn(JobState state) {
    return catalog.peek(
        new CatalogQuery.ListJobs(JobFilter.inStates(state), true, false, CatalogQuery.MAX_PAGE));
  }

  /** When the job's coordinator has crashed while the job was running. */
  List<Long> ownerCrashesOf(long job) {
    return ownerCrashesByJob.getOrDefault(job, List.of());
  }

  /** Does nothing if the worker is running. */
  void startWorker(WorkerHost host) {
    if (worker(host).isEmpty()) {
      String name = host.id().name();
      SimulatedProcess process =
          new SimulatedProcess(simulation, network, name, Optional.of(host.disk()));
      var config =
          new WorkerConfig(
              name,
              address(name),
              address(name),
              coordinators.stream().map(SimulatedCluster::address).toList(),
              List.of(),
              host.machine(),
              "",
              1,
              WORKER_MEMORY,
              List.of(host.disk().root()),
              SECRETS,
              "",
              computedCopies,
              () -> 0);
      workers.put(host.id(), process);
      cordons.remove(host.id());
      process.start(
          () -> {
            WorkerNode node = WorkerNode.start(config, paceOf(host));
            startedWorkers.add(node);
            cordons.put(host.id(), node.cordon());
          });
    }
  }

  /** The workers take turns at saying that they stall, so that some are taken for slow. */
  private PaceSource paceOf(WorkerHost host) {
    var beats = new AtomicInteger(SLOW_BEATS * hosts.indexOf(host));
    return _ ->
        beats.getAndIncrement() / SLOW_BEATS % TURNS_AT_BEING_SLOW == 1
            ? new WorkerPace(0, 0, 0, 1, 0)
            : WorkerPace.UNKNOWN;
  }

  /** Acts on a worker's cordon in its own process. Does nothing unless the worker has started. */
  void withCordon(WorkerHost host, Consumer<WorkerCordon> action) {
    WorkerCordon cordon = cordons.get(host.id());
    if (cordon != null) {
      worker(host).ifPresent(process -> process.start(() -> action.accept(cordon)));
    }
  }

  /** The bytes of the copies that workers have computed so far. */
  long computedBytes() {
    return startedWorkers.stream().mapToLong(worker -> worker.computedCopies().bytes()).sum();
  }

  CoordinatorProcess coordinator(String coordinator) {
    return Objects.requireNonNull(coordinatorProcesses.get(coordinator));
  }

  Optional<SimulatedProcess> worker(WorkerHost host) {
    return Optional.ofNullable(workers.get(host.id())).filter(SimulatedProcess::isAlive);
  }

  WorkerHost host(WorkerId id) {
    return hosts.stream().filter(host -> host.id().equals(id)).findAny().orElseThrow();
  }

  /**
   * Whether the host is on the one machine whose disks may be emptied, rolled back or damaged, and
   * which may never return.
   */
  boolean mayLoseData(WorkerHost host) {
    return host.machine().equals(hosts.getFirst().machine());
  }

  List<SimulatedProcess> nodes() {
    return Stream.of(
            catalog.nodes().stream(),
            coordinatorProcesses.values().stream().map(CoordinatorProcess::node),
            workers.values().stream())
        .flatMap(role -> role)
        .toList();
  }

  /** Sends a command to the catalog as an operator would, and retries until it is answered. */
  void command(CatalogCommand<?> command) {
    var _ = operate(remote -> remote.call(command));
  }

  /** Starts some work of an operator's with the catalog. */
  Future<?> operate(Consumer<Catalog> work) {
    List<NodeAddress> seeds =
        catalog.nodes().stream().map(process -> address(process.name())).toList();
    return SimulationScenario.start(
        new SimulatedProcess(simulation, network, "operator", Optional.empty()),
        () ->
            work.accept(new RemoteCatalog(new RpcTransport(SECRETS), seeds, Duration.ofHours(1))));
  }

  private static NodeAddress address(String name) {
    return new NodeAddress(name, 1);
  }
}
