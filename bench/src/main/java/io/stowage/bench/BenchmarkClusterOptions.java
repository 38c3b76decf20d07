package io.stowage.bench;

import io.stowage.bench.spark.SparkClusterSettings;
import io.stowage.bench.systems.CoreAffinity;
import io.stowage.bench.systems.ThirdCopyWaiter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The command-line options that describe the cluster, the cores and the peers' settings. */
final class BenchmarkClusterOptions {
  private static final String SPARK_MEMORY = "6g";
  private static final String SPARK_LARGE_MEMORY = "10g";
  private static final int SPARK_LARGE_SCALE = 10;
  static final String ROUTED_MEMORY = "1g";

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      defaultValue = "${env:STOWAGE_URL}",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description =
          "Coordinators of a running cluster, in which the workload's tables are replaced. Default: STOWAGE_URL, or else a temporary local cluster.")
  @Nullable List<URI> urls;

  @Option(
      names = "--dir",
      paramLabel = "FOLDER",
      description = "A running local cluster, instead of --url.")
  @Nullable Path dir;

  @Option(
      names = "--no-load",
      description = "The running cluster has the tables of this scale and seed already.")
  boolean noLoad;

  @Option(
      names = "--load-only",
      description =
          "Loads the tables into the running cluster, waits for all their copies, and ends.")
  boolean loadOnly;

  // Capped links show what a slow network does, such as the collapse at 100 Mbit/s that loopback
  // hid. They are off because they need root and slow the run. Turn them on after a change to
  // exchanges, copies or heartbeats. See journal/measuring-the-network.md.
  @Option(
      names = "--link-mbit",
      paramLabel = "N",
      description =
          "The speed of each worker's link. With --url this only states it. The temporary cluster's links are capped at it, in both directions, during the timed jobs and their copies; that needs root on Linux.")
  @Nullable Double linkMbit;

  // On, heartbeats and the catalog queue behind the data; it gains no speed. It is off because real
  // machines have a link each. Turn it on to test the harsher case. See
  // journal/measuring-the-network.md.
  @Option(
      names = "--shared-link",
      description = "All nodes of the temporary cluster share one link of --link-mbit.")
  boolean sharedLink;

  // On, the counts of bytes and packets leave out other programs; it gains no speed. It is off
  // because it needs root. Turn it on to compare those counts. See journal/scoreboard.md.
  @Option(
      names = "--own-network",
      description =
          "Runs the temporary cluster in a network namespace, so that only its own packets are counted. That needs root on Linux.")
  boolean ownNetwork;

  @Option(
      names = "--metrics-port",
      paramLabel = "PORT",
      description =
          "With --url: the port of every worker's --http, from which the use of links and cores is read. One worker for each machine.")
  @Nullable Integer metricsPort;

  @Option(
      names = "--copies-wait",
      paramLabel = "SECONDS",
      description = "How long to wait for third copies, before and after each round.")
  int copiesWait = ThirdCopyWaiter.DEFAULT_TIMEOUT_SECONDS;

  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Workers of the local cluster, and of Spark's.")
  int workers = 4;

  @Option(
      names = "--worker-cores",
      paramLabel = "N",
      description =
          "Cores of each; DuckDB gets those of all. Default: an equal share of this machine.")
  @Nullable Integer workerCores;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description =
          "Memory of each, as 2g. Spark's default: "
              + SPARK_MEMORY
              + ", and "
              + SPARK_LARGE_MEMORY
              + " from scale "
              + SPARK_LARGE_SCALE
              + ". With a link for each: "
              + ROUTED_MEMORY
              + ".")
  @Nullable String workerMemory;

  @Option(
      names = "--layout-budget",
      paramLabel = "PERCENT",
      description = "Passed on to the temporary cluster. 0 turns automatic second layouts off.")
  @Nullable Integer layoutBudget;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      defaultValue = "${sys:stowage.launcher:-./stowage}",
      description = "The command that starts the local cluster.")
  Path launcher;

  // Pinning gives all contestants the same cores; its own effect was not measured. It is off
  // because it needs Linux and a choice of cores. Turn it on for figures that will be compared. See
  // journal/peers.md.
  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description =
          "Pins the benchmark and all that it starts to these cores, as 0-15. Linux only.")
  @Nullable String cpus;

  @Option(
      names = "--spark-buckets",
      paramLabel = "N",
      description = "Buckets of Spark's tables, and its shuffle partitions. Default: by the scale.")
  @Nullable Integer sparkBuckets;

  @Option(
      names = "--spark-set",
      paramLabel = "NAME=VALUE",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Overrides a setting of Spark's.")
  Map<String, String> sparkSettings = new HashMap<>();

  @Option(
      names = "--duckdb-set",
      paramLabel = "NAME=VALUE",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description = "Overrides a setting of the DuckDB that is timed.")
  Map<String, String> duckDbSettings = new HashMap<>();

  boolean namesRunningCluster() {
    return urls != null || dir != null;
  }

  boolean capsLinks() {
    return linkMbit != null && !namesRunningCluster();
  }

  /**
   * Pins this process to the cores of {@code --cpus}. Threads and processes that start later
   * inherit the pinning.
   */
  void pin() throws IOException {
    if (cpus != null) {
      CoreAffinity.pin(ProcessHandle.current().pid(), cpus);
    }
  }

  /**
   * The value of DuckDB's {@code threads} setting. Every thread that submits a job also works on
   * it, but DuckDB counts only one such thread, so the others are subtracted.
   */
  int duckDbThreads(int concurrency) {
    int all = workers * cores();
    return Math.max(Math.ceilDiv(all, 2), all - concurrency + 1);
  }

  /**
   * Each of Spark's tasks has a high fixed cost, so it does best with few buckets: enough for the
   * jobs at a time to have one task a core, and more as the tables grow.
   */
  SparkClusterSettings spark(double scale, int concurrency) {
    boolean large = scale >= SPARK_LARGE_SCALE;
    int buckets = Math.ceilDiv(workers * cores(), concurrency) * (int) Math.ceil(Math.sqrt(scale));
    return new SparkClusterSettings(
        launcher.toAbsolutePath().resolveSibling("").normalize(),
        workers,
        cores(),
        Objects.requireNonNullElse(workerMemory, large ? SPARK_LARGE_MEMORY : SPARK_MEMORY),
        Objects.requireNonNullElse(sparkBuckets, buckets),
        large,
        sparkSettings);
  }

  List<String> upOptions() {
    List<String> options =
        new ArrayList<>(
            List.of(
                "--port",
                "0",
                "--workers",
                Integer.toString(workers),
                "--worker-cores",
                Integer.toString(cores())));
    if (workerMemory != null) {
      options.addAll(List.of("--worker-memory", workerMemory));
    }
    options.addAll(coordinatorOptions());
    return options;
  }

  /** Options that both {@code up} and a coordinator's {@code node} take. */
  List<String> coordinatorOptions() {
    return layoutBudget == null ? List.of() : List.of("--layout-budget=" + layoutBudget);
  }

  int cores() {
    return Objects.requireNonNullElse(
        workerCores, Math.max(1, Runtime.getRuntime().availableProcessors() / workers));
  }
}
