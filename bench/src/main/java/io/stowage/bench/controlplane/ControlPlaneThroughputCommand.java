package io.stowage.bench.controlplane;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.BenchmarkJobStatistics;
import io.stowage.bench.systems.CpuTimeByRoleMeter;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.systems.TemporaryClusterOptions;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench headroom}: measures how many jobs a second the coordinators and the
 * catalog sustain, with stub workers.
 */
@Command(
    name = "headroom",
    description =
        "Finds how many jobs a second real coordinators and a real catalog sustain. The workers are stand-ins, which answer tasks without doing them.",
    showDefaultValues = true)
public final class ControlPlaneThroughputCommand implements Callable<Integer> {
  private static final int ROWS_PER_PARTITION = 100;
  private static final int FILES_PER_STORED_TABLE = 1024;
  private static final long BYTES_PER_STORED_TABLE = 2L << 30;
  private static final String BY_ID = "PARTITIONED BY HASH (id) SORTED BY (id)";
  private static final String ROW = "%12s %8s %8s %8s %18s %14s %15s%n";

  @Spec CommandSpec command;
  @Mixin TemporaryClusterOptions premises;

  @Mixin StandInOptions standIns;

  @Option(
      names = "--coordinators",
      split = ",",
      paramLabel = "N",
      description = "One measurement for each, in rising order.")
  List<Integer> coordinators = List.of(1, 2, 4);

  @Option(names = "--concurrency", paramLabel = "N", description = "Jobs at a time.")
  int concurrency = 16;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of each measurement, and of the warm-up before it.")
  int seconds = 60;

  @Option(
      names = "--tables",
      paramLabel = "N",
      description =
          "Stored tables of 1,024 files each, beside those that the jobs use. With any, a worker dies at the end.")
  int tables = 0;

  @Option(names = "--catalogs", paramLabel = "N", description = "Members of the catalog.")
  int catalogs = 3;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    PrintWriter out = command.commandLine().getOut();
    out.printf(
        "%d STAND-IN workers, which do no work; a job has tasks on those of its tables' group.%n",
        standIns.workers);
    out.printf(
        ROW,
        "coordinators",
        "jobs/s",
        "p50 ms",
        "p99 ms",
        "coordinator CPU ms",
        "catalog CPU ms",
        "stand-in CPU ms");
    try (TemporaryFolder scratch = premises.scratch();
        LocalClusterController cluster = premises.cluster(scratch)) {
      cluster.start(options(coordinators.getFirst()));
      ClusterSecrets secrets = ClusterSecrets.read(cluster.secrets());
      try (StubWorkerPool stubWorkers =
              new StubWorkerPool(secrets, cluster.addressesOf("coordinator"));
          RpcTransport transport = new RpcTransport(secrets)) {
        stubWorkers.start(standIns.paces(), scratch.folder());
        createTables(cluster);
        Catalog catalog = new RemoteCatalog(transport, cluster.addressesOf("catalog"));
        new StoredTableLoader(catalog, stubWorkers)
            .load(tables, _ -> BYTES_PER_STORED_TABLE, _ -> FILES_PER_STORED_TABLE);
        for (int count : coordinators) {
          cluster.grow(options(count));
          measure(cluster, out);
        }
        if (tables > 0) {
          out.println(new WorkerDeathProbe(catalog, stubWorkers).run(Duration.ofSeconds(seconds)));
        }
      }
    }
    return ExitCode.OK;
  }

  private void createTables(LocalClusterController cluster) throws IOException, SQLException {
    try (SystemUnderTest system = new StowageSystemUnderTest(cluster.urls(), "aware")) {
      system.run(table("parcels", BY_ID, standIns.workers * ROWS_PER_PARTITION));
      system.run(table("scans", BY_ID, standIns.workers * ROWS_PER_PARTITION));
      system.run(table("regions", "REPLICATED", 2));
      system.run(table("depots", "UNPARTITIONED PARTITIONS 1", 2));
    }
  }

  private void measure(LocalClusterController cluster, PrintWriter out)
      throws IOException, InterruptedException, SQLException {
    Duration length = Duration.ofSeconds(seconds);
    try (SystemUnderTest system = new StowageSystemUnderTest(cluster.urls(), "aware")) {
      ClosedLoopJobSubmitter.run(system, concurrency, length, ControlPlaneThroughputCommand::job);
      CpuTimeByRoleMeter meter = new CpuTimeByRoleMeter(cluster.nodes());
      List<Double> times =
          ClosedLoopJobSubmitter.run(
              system, concurrency, length, ControlPlaneThroughputCommand::job);
      BenchmarkJobStatistics.Percentiles percentiles =
          BenchmarkJobStatistics.Percentiles.of(times.stream().mapToDouble(time -> time));
      out.printf(
          ROW,
          Stream.concat(
                  Stream.of(meter.count("coordinator")),
                  Stream.of(
                          (double) times.size() / seconds,
                          percentiles.p50(),
                          percentiles.p99(),
                          meter.millis("coordinator") / times.size(),
                          meter.millis("catalog") / times.size(),
                          meter.millis(CpuTimeByRoleMeter.SELF) / times.size())
                      .map(figure -> String.format(Locale.ROOT, "%.1f", figure)))
              .toArray());
    }
  }

  /**
   * Cycles through five kinds of job: one with no exchange, a broadcast join, a join with a
   * replicated table, an exchange to few workers, and an exchange from all workers to all.
   */
  private static WorkloadJob job(int client, int n) {
    String output = "output_" + client;
    return switch ((client + n) % 5) {
      case 0 ->
          ClosedLoopJobSubmitter.job(
              output,
              "",
              "SELECT id, p.a, p.b, s.c, s.d FROM parcels p JOIN scans s USING (id) WHERE p.a <> "
                  + n);
      case 1 ->
          ClosedLoopJobSubmitter.job(
              output,
              "",
              "SELECT p.id, p.a, p.b, p.c, d.d FROM parcels p LEFT JOIN depots d ON d.id = p.a + "
                  + n);
      case 2 ->
          ClosedLoopJobSubmitter.job(
              output,
              "",
              "SELECT p.id, p.a, p.b, p.c, r.d FROM parcels p LEFT JOIN regions r ON r.id = p.a + "
                  + n);
      case 3 ->
          ClosedLoopJobSubmitter.job(
              output, "", "SELECT a, count(*), max(b + %d) FROM scans GROUP BY a".formatted(n));
      default ->
          ClosedLoopJobSubmitter.job(
              output,
              "PARTITIONED BY HASH (a) SORTED BY (a)",
              "SELECT id, a, b, c, d + %d AS d FROM scans".formatted(n));
    };
  }

  private static WorkloadJob table(String name, String layout, int rows) {
    return ClosedLoopJobSubmitter.job(
        name,
        layout,
        "SELECT id, id * 2 AS a, id * 3 AS b, id * 5 AS c, id * 7 AS d FROM generate_series(1::bigint, %d) g(id)"
            .formatted(rows));
  }

  private List<String> options(int coordinators) {
    return List.of(
        "--workers",
        "0",
        "--catalogs",
        Integer.toString(catalogs),
        "--coordinators",
        Integer.toString(coordinators));
  }
}
