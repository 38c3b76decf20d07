package io.stowage.bench;

import com.google.common.io.Closer;
import io.stowage.bench.comparison.ComparedSystem;
import io.stowage.bench.comparison.RunningSystemUnderTest;
import io.stowage.bench.network.ClusterNetworkLinks;
import io.stowage.bench.network.NetworkNamespaceCluster;
import io.stowage.bench.network.PerWorkerCappedLinks;
import io.stowage.bench.network.RemoteClusterLinks;
import io.stowage.bench.network.SharedCappedLink;
import io.stowage.bench.network.UncappedLoopbackLinks;
import io.stowage.bench.network.WorkerMetricsScraper;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.AnswerChecker;
import io.stowage.bench.runner.ChecksumAnswerChecker;
import io.stowage.bench.runner.ClusterUsageMeter;
import io.stowage.bench.runner.DuckDbAnswerChecker;
import io.stowage.bench.runner.WorkloadRunner;
import io.stowage.bench.spark.SparkSystemUnderTest;
import io.stowage.bench.systems.DuckDbSystemUnderTest;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import io.stowage.bench.workload.GeneratedCsvFiles;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts the systems that a benchmark compares, loads the workload's tables into each, and stops
 * them on closing. Stowage's planners share one cluster.
 */
final class SystemsUnderTestLauncher implements AutoCloseable {
  private final BenchmarkOptions options;
  private final BenchmarkClusterOptions clusterOptions;
  private final String name;
  private final Workload workload;
  private final Closer opened = Closer.create();
  private final Path scratch;
  private @Nullable MeasuredCluster cluster;

  /**
   * A Stowage cluster and the means to measure it. {@code nodes} lists only processes on this
   * machine.
   */
  private record MeasuredCluster(
      List<URI> coordinators,
      ClusterNetworkLinks links,
      List<ProcessHandle> nodes,
      Supplier<OptionalDouble> workersCpuSeconds,
      Supplier<Map<String, Long>> workCounts) {}

  SystemsUnderTestLauncher(BenchmarkOptions options, String name, Workload workload) {
    this.options = options;
    this.clusterOptions = options.clusterOptions;
    this.name = name;
    this.workload = workload;
    scratch = closeLater(TemporaryFolder.in(options.scratchParent)).folder();
  }

  List<RunningSystemUnderTest> startAndLoad(List<ComparedSystem> contestants)
      throws SQLException, IOException, InterruptedException {
    List<WorkloadTable> tables = tables();
    AnswerChecker answers =
        options.checksums == null
            ? closeLater(new DuckDbAnswerChecker(tables, scratch))
            : new ChecksumAnswerChecker(
                options.checksums,
                "%s scale=%s seed=%d".formatted(name, options.scale, options.seed));
    List<RunningSystemUnderTest> entries = new ArrayList<>();
    for (ComparedSystem contestant : contestants) {
      boolean loaded = contestant.isStowage() && (clusterOptions.noLoad || cluster != null);
      SystemUnderTest system = closeLater(start(contestant));
      WorkloadRunner runner =
          new WorkloadRunner(
              system,
              answers,
              options.concurrency,
              progress(contestant),
              options.progress,
              processes(system));
      Optional<ClusterUsageMeter> meter =
          system instanceof StowageSystemUnderTest stowage
              ? Optional.of(meter(stowage, runner.progress()))
              : Optional.empty();
      if (!loaded) {
        runner.load(tables);
      }
      if (meter.isPresent()) {
        meter.get().copies().await();
      }
      entries.add(new RunningSystemUnderTest(contestant, runner, meter));
    }
    return entries;
  }

  /** Without DuckDB, the rows are loaded only once, and may be too many for this machine's disk. */
  private List<WorkloadTable> tables() {
    return options.checksums == null
        ? GeneratedCsvFiles.of(workload.tables(), scratch)
        : workload.tables();
  }

  private SystemUnderTest start(ComparedSystem contestant) throws SQLException, IOException {
    return switch (contestant) {
      case AWARE, BLIND, NAIVE ->
          new StowageSystemUnderTest(cluster().coordinators(), contestant.planner());
      case SPARK ->
          new SparkSystemUnderTest(
              clusterOptions.spark(options.scale, options.concurrency), scratch);
      case DUCKDB, DUCKDB_TABLES ->
          new DuckDbSystemUnderTest(
              contestant == ComparedSystem.DUCKDB
                  ? DuckDbSystemUnderTest.Storage.PARQUET
                  : DuckDbSystemUnderTest.Storage.OWN_TABLES,
              scratch,
              clusterOptions.duckDbThreads(options.concurrency),
              clusterOptions.duckDbSettings);
    };
  }

  private ClusterUsageMeter meter(StowageSystemUnderTest stowage, Consumer<String> progress)
      throws IOException, SQLException {
    return new ClusterUsageMeter(
        stowage,
        cluster().links(),
        cluster().workersCpuSeconds(),
        cluster().workCounts(),
        cluster().nodes(),
        new ThirdCopyWaiter(stowage, Duration.ofSeconds(clusterOptions.copiesWait), progress));
  }

  private MeasuredCluster cluster() throws IOException, SQLException {
    if (cluster == null) {
      cluster = clusterOptions.namesRunningCluster() ? runningCluster() : temporaryCluster();
      closeLater(new NoNaiveFallbackAssertion(cluster.coordinators()));
    }
    return cluster;
  }

  private MeasuredCluster runningCluster() throws IOException, SQLException {
    if (clusterOptions.dir != null) {
      return describe(
          new LocalClusterController(clusterOptions.launcher, clusterOptions.dir),
          new UncappedLoopbackLinks());
    }
    List<URI> urls = Objects.requireNonNull(clusterOptions.urls);
    Optional<WorkerMetricsScraper> metrics =
        clusterOptions.metricsPort == null
            ? Optional.empty()
            : Optional.of(
                new WorkerMetricsScraper(workerAddresses(urls, clusterOptions.metricsPort)));
    return new MeasuredCluster(
        urls,
        new RemoteClusterLinks(Optional.ofNullable(clusterOptions.linkMbit), metrics),
        List.of(),
        () -> metrics.map(WorkerMetricsScraper::cpuSeconds).orElse(OptionalDouble.empty()),
        () -> metrics.map(WorkerMetricsScraper::workCounts).orElse(Map.of()));
  }

  private static List<String> workerAddresses(List<URI> urls, int port) throws SQLException {
    try (StowageSystemUnderTest stowage = new StowageSystemUnderTest(urls, "aware")) {
      return stowage
          .query("SELECT address FROM system.nodes WHERE role = 'worker' AND state = 'up'")
          .values()
          .stream()
          .map(row -> String.valueOf(row.getFirst()).replaceFirst(":\\d+$", ":" + port))
          .toList();
    }
  }

  private static Supplier<OptionalDouble> cpuSeconds(List<ProcessHandle> processes) {
    return () -> ProcessCpuTime.secondsIfLocal(processes);
  }

  private MeasuredCluster temporaryCluster() throws IOException {
    Path folder = scratch.resolve("cluster");
    if (clusterOptions.linkMbit != null && !clusterOptions.sharedLink) {
      PerWorkerCappedLinks links =
          new PerWorkerCappedLinks(clusterOptions.workers, clusterOptions.linkMbit);
      NetworkNamespaceCluster routed =
          closeLater(new NetworkNamespaceCluster(clusterOptions.launcher, folder));
      String memory =
          Objects.requireNonNullElse(
              clusterOptions.workerMemory, BenchmarkClusterOptions.ROUTED_MEMORY);
      URI url =
          routed.start(links, clusterOptions.cores(), memory, clusterOptions.coordinatorOptions());
      return new MeasuredCluster(
          List.of(url), links, routed.processes(), cpuSeconds(routed.workerProcesses()), Map::of);
    }
    ClusterNetworkLinks links =
        clusterOptions.linkMbit == null
            ? new UncappedLoopbackLinks()
            : new SharedCappedLink(clusterOptions.linkMbit);
    LocalClusterController local =
        closeLater(new LocalClusterController(clusterOptions.launcher, folder));
    local.start(clusterOptions.upOptions());
    return describe(local, links);
  }

  private static MeasuredCluster describe(LocalClusterController local, ClusterNetworkLinks links)
      throws IOException {
    LocalClusterController.Status status = local.status();
    return new MeasuredCluster(
        status.urls(),
        links,
        status.processes(_ -> true),
        cpuSeconds(status.processes(node -> node.role().equals("worker"))),
        workCounts(local));
  }

  /** A cluster with a worker that is down can still be measured, but is not counted. */
  private static Supplier<Map<String, Long>> workCounts(LocalClusterController local) {
    try {
      return new WorkerMetricsScraper(local.workerHttpAddresses())::workCounts;
    } catch (IOException _) {
      return Map::of;
    }
  }

  private List<ProcessHandle> processes(SystemUnderTest system) throws IOException, SQLException {
    return switch (system) {
      case StowageSystemUnderTest _ -> cluster().nodes();
      case SparkSystemUnderTest spark -> spark.processes();
      default -> List.of(ProcessHandle.current());
    };
  }

  private Consumer<String> progress(ComparedSystem contestant) {
    String prefix = options.contestants == null ? "" : contestant + ": ";
    return line -> options.command.commandLine().getErr().println(prefix + line);
  }

  private <T extends AutoCloseable> T closeLater(T resource) {
    opened.register(
        () -> {
          try {
            resource.close();
          } catch (Exception e) {
            throw new IOException(e.getMessage(), e);
          }
        });
    return resource;
  }

  /** Closes everything in the reverse order of opening. */
  @Override
  public void close() throws IOException {
    opened.close();
  }
}
