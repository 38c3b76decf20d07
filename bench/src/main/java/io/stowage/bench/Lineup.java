package io.stowage.bench;

import com.google.common.io.Closer;
import io.stowage.bench.contest.Contestant;
import io.stowage.bench.contest.Entry;
import io.stowage.bench.network.Links;
import io.stowage.bench.network.Loopback;
import io.stowage.bench.network.RemoteLinks;
import io.stowage.bench.network.RoutedCluster;
import io.stowage.bench.network.SharedLink;
import io.stowage.bench.network.WorkerLinks;
import io.stowage.bench.network.WorkerMetrics;
import io.stowage.bench.night.AnswerCheck;
import io.stowage.bench.night.Answers;
import io.stowage.bench.night.ClusterMeter;
import io.stowage.bench.night.Night;
import io.stowage.bench.night.RecordedChecksums;
import io.stowage.bench.reference.Scratch;
import io.stowage.bench.spark.SparkOnLoopback;
import io.stowage.bench.systems.DuckDbOnParquet;
import io.stowage.bench.systems.FallbackCheck;
import io.stowage.bench.systems.LocalCluster;
import io.stowage.bench.systems.StowageOverJdbc;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
final class Lineup implements AutoCloseable {
  private final Run run;
  private final Machines machines;
  private final String name;
  private final Workload workload;
  private final Closer opened = Closer.create();
  private final Path scratch;
  private @Nullable Cluster cluster;

  /**
   * A Stowage cluster and the means to measure it. {@code nodes} lists only processes on this
   * machine.
   */
  private record Cluster(
      List<URI> coordinators,
      Links links,
      List<ProcessHandle> nodes,
      Supplier<OptionalDouble> workersCpuSeconds) {}

  Lineup(Run run, String name, Workload workload) {
    this.run = run;
    this.machines = run.machines;
    this.name = name;
    this.workload = workload;
    scratch = own(Scratch.in(run.scratchParent)).folder();
  }

  List<Entry> enter(List<Contestant> contestants)
      throws SQLException, IOException, InterruptedException {
    AnswerCheck answers =
        run.checksums == null
            ? own(new Answers(workload.tables(), scratch))
            : new RecordedChecksums(
                run.checksums, "%s scale=%s seed=%d".formatted(name, run.scale, run.seed));
    List<Entry> entries = new ArrayList<>();
    for (Contestant contestant : contestants) {
      boolean loaded = contestant.isStowage() && (machines.noLoad || cluster != null);
      SystemUnderTest system = own(start(contestant));
      Night night = new Night(system, answers, run.concurrency, progress(contestant), run.progress);
      Optional<ClusterMeter> meter =
          system instanceof StowageOverJdbc stowage
              ? Optional.of(meter(stowage, night.progress()))
              : Optional.empty();
      if (!loaded) {
        night.load(workload.tables());
      }
      if (meter.isPresent() && !meter.get().awaitCopies()) {
        throw new IOException("the tables still lack copies; see --copies-wait");
      }
      entries.add(new Entry(contestant, night, processes(system), meter));
    }
    return entries;
  }

  private SystemUnderTest start(Contestant contestant) throws SQLException, IOException {
    return switch (contestant) {
      case AWARE, BLIND, NAIVE ->
          new StowageOverJdbc(cluster().coordinators(), contestant.planner());
      case SPARK -> new SparkOnLoopback(machines.spark(run.scale, run.concurrency), scratch);
      case DUCKDB ->
          new DuckDbOnParquet(
              scratch, machines.duckDbThreads(run.concurrency), machines.duckDbSettings);
    };
  }

  private ClusterMeter meter(StowageOverJdbc stowage, Consumer<String> progress)
      throws IOException, SQLException {
    return new ClusterMeter(
        stowage,
        cluster().links(),
        cluster().workersCpuSeconds(),
        Duration.ofSeconds(machines.copiesWait),
        progress);
  }

  private Cluster cluster() throws IOException, SQLException {
    if (cluster == null) {
      cluster = machines.namesRunningCluster() ? runningCluster() : temporaryCluster();
      own(new FallbackCheck(cluster.coordinators()));
    }
    return cluster;
  }

  private Cluster runningCluster() throws IOException, SQLException {
    if (machines.dir != null) {
      return describe(new LocalCluster(machines.launcher, machines.dir), new Loopback());
    }
    List<URI> urls = Objects.requireNonNull(machines.urls);
    Optional<WorkerMetrics> metrics =
        machines.metricsPort == null
            ? Optional.empty()
            : Optional.of(new WorkerMetrics(workerHosts(urls), machines.metricsPort));
    return new Cluster(
        urls,
        new RemoteLinks(Optional.ofNullable(machines.linkMbit), metrics),
        List.of(),
        () -> metrics.map(WorkerMetrics::cpuSeconds).orElse(OptionalDouble.empty()));
  }

  private static List<String> workerHosts(List<URI> urls) throws SQLException {
    try (StowageOverJdbc stowage = new StowageOverJdbc(urls, "aware")) {
      return stowage
          .query("SELECT address FROM system.nodes WHERE role = 'worker' AND state = 'up'")
          .values()
          .stream()
          .map(row -> String.valueOf(row.getFirst()).replaceFirst(":\\d+$", ""))
          .toList();
    }
  }

  private static Supplier<OptionalDouble> cpuSeconds(List<ProcessHandle> processes) {
    return () ->
        processes.stream()
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .mapToDouble(time -> time.toMillis() / 1000.0)
            .reduce(Double::sum);
  }

  private Cluster temporaryCluster() throws IOException {
    Path folder = scratch.resolve("cluster");
    if (machines.linkMbit != null && !machines.sharedLink) {
      WorkerLinks links = new WorkerLinks(machines.workers, machines.linkMbit);
      RoutedCluster routed = own(new RoutedCluster(machines.launcher, folder));
      String memory = Objects.requireNonNullElse(machines.workerMemory, Machines.ROUTED_MEMORY);
      URI url = routed.start(links, machines.cores(), memory);
      return new Cluster(
          List.of(url), links, routed.processes(), cpuSeconds(routed.workerProcesses()));
    }
    Links links = machines.linkMbit == null ? new Loopback() : new SharedLink(machines.linkMbit);
    LocalCluster local = own(new LocalCluster(machines.launcher, folder));
    local.start(machines.clusterOptions());
    return describe(local, links);
  }

  private static Cluster describe(LocalCluster local, Links links) throws IOException {
    LocalCluster.Status status = local.status();
    return new Cluster(
        status.urls(),
        links,
        status.processes(_ -> true),
        cpuSeconds(status.processes(node -> node.role().equals("worker"))));
  }

  private List<ProcessHandle> processes(SystemUnderTest system) throws IOException, SQLException {
    return switch (system) {
      case StowageOverJdbc _ -> cluster().nodes();
      case SparkOnLoopback spark -> spark.processes();
      default -> List.of(ProcessHandle.current());
    };
  }

  private Consumer<String> progress(Contestant contestant) {
    String prefix = run.contestants == null ? "" : contestant + ": ";
    return line -> run.command.commandLine().getErr().println(prefix + line);
  }

  private <T extends AutoCloseable> T own(T resource) {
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
