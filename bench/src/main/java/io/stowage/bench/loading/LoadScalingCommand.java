package io.stowage.bench.loading;

import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.systems.CoreAffinity;
import io.stowage.bench.systems.CpuTimeByRoleMeter;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.TemporaryClusterOptions;
import io.stowage.bench.systems.ThirdCopyWaiter;
import io.stowage.protocol.rpc.ClusterConnectionUrl;
import java.io.IOException;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench load}: times loads of external files on clusters of several sizes. Each
 * worker gets the same amount of input. A cluster of one worker cannot publish a table, so the
 * speed of one is that of the smallest cluster divided by its workers.
 */
@Command(
    name = "load",
    description =
        "Times loading Parquet or CSV from a location, on temporary clusters of several sizes or on a running one.",
    showDefaultValues = true)
public final class LoadScalingCommand implements Callable<Integer> {
  private static final double TARGET_BYTES = 70e12;
  private static final int TARGET_WORKERS = 600;

  /** About 60 bytes a row in Parquet. */
  private static final String ROWS =
      """
      SELECT i AS id, i * 2654435761 % 10000019 AS customer, (i % 400)::integer AS depot,
        DATE '2024-01-01' + (i % 365)::integer AS day, TIMESTAMP '2024-01-01' + i * 7919 % 31536000 * INTERVAL '1 second' AS scanned,
        (i * 31 % 100000 / 100.0)::decimal(12, 2) AS price, 'status ' || i % 7 AS status, md5(i::text) AS label
      FROM generate_series(1::bigint, {rows}) g(i)""";

  private static final Map<String, String> LAYOUTS =
      new TreeMap<>(
          Map.of("as_read", "", "hashed_sorted", "PARTITIONED BY HASH (id) SORTED BY (id)"));

  @Spec CommandSpec command;

  @Mixin TemporaryClusterOptions premises;

  @Option(
      names = "--workers",
      split = ",",
      paramLabel = "N",
      description = "The sizes of the temporary clusters, the smallest first.")
  List<Integer> sizes = List.of(3, 16);

  @Option(names = "--worker-cores", paramLabel = "N", description = "Cores of each worker.")
  int workerCores = 1;

  // Pinning keeps a small cluster from borrowing idle cores; its own effect was not measured. It is
  // off because it needs Linux and free cores for each worker. Turn it on to measure scaling. See
  // journal/external-files.md.
  @Option(
      names = "--first-cpu",
      paramLabel = "N",
      description =
          "Pins each worker to cores of its own, from this one on, so that a small cluster cannot borrow idle ones. Linux only.")
  @Nullable Integer firstCpu;

  @Option(names = "--rows-per-worker", paramLabel = "N", description = "The size of the input.")
  long rowsPerWorker = 2_000_000;

  @Option(names = "--format", paramLabel = "parquet|csv", description = "The format of the input.")
  String format = "parquet";

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Timed loads of each layout, after as many untimed ones.")
  int rounds = 3;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description =
          "A running cluster, in place of temporary ones. Its table bench_load is replaced.")
  @Nullable URI url;

  @Option(
      names = "--source",
      paramLabel = "URL",
      description = "With --url: a folder under a location, where the input is written.")
  String source = "";

  /** The megabytes a second of one worker of the smallest cluster, by layout. */
  private final Map<String, Double> oneWorker = new HashMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (url != null) {
      try (Connection connection = connect(url)) {
        measure(url, connection, source, List.of());
      }
      return ExitCode.OK;
    }
    for (int workers : sizes) {
      try (TemporaryFolder scratch = premises.scratch();
          LocalClusterController cluster = premises.cluster(scratch)) {
        cluster.start(
            List.of(
                "--port",
                "0",
                "--workers",
                Integer.toString(workers),
                "--worker-cores",
                Integer.toString(workerCores),
                "--worker-memory",
                workerCores + "g",
                "--layout-budget",
                "0"));
        pinWorkers(cluster.nodes());
        String folder = scratch.folder().toAbsolutePath().resolve("source").toString();
        try (Connection connection = connect(cluster.urls().getFirst())) {
          update(connection, "CREATE LOCATION source " + quoted(folder));
          measure(cluster.urls().getFirst(), connection, folder, cluster.nodes());
        }
      }
    }
    return ExitCode.OK;
  }

  private void pinWorkers(List<LocalClusterController.Node> nodes) throws IOException {
    if (firstCpu == null) {
      return;
    }
    int cpu = firstCpu;
    for (LocalClusterController.Node node : nodes) {
      if (node.role().equals("worker")) {
        String cpus = cpu + "-" + (cpu + workerCores - 1);
        CoreAffinity.pin(node.pid(), cpus);
        cpu += workerCores;
      }
    }
  }

  private void measure(
      URI coordinator,
      Connection connection,
      String folder,
      List<LocalClusterController.Node> nodes)
      throws SQLException, IOException, InterruptedException {
    try (StowageSystemUnderTest cluster =
        new StowageSystemUnderTest(List.of(coordinator), "aware")) {
      measure(connection, new ThirdCopyWaiter(cluster), folder, nodes);
    }
  }

  private void measure(
      Connection connection,
      ThirdCopyWaiter copies,
      String folder,
      List<LocalClusterController.Node> nodes)
      throws SQLException, IOException, InterruptedException {
    long workers =
        Long.parseLong(
            value(
                connection,
                "SELECT count(*) FROM system.nodes WHERE role = 'worker' AND state = 'up'"));
    long rows = rowsPerWorker * workers;
    String literal = quoted(folder);
    String header = format.equals("csv") ? "HEADER, " : "";
    update(
        connection,
        "COPY (%s) TO %s (FORMAT %s, %sOVERWRITE)"
            .formatted(ROWS.replace("{rows}", Long.toString(rows)), literal, format, header));
    for (Map.Entry<String, String> layout : LAYOUTS.entrySet()) {
      String load =
          "CREATE TABLE bench_load %s AS SELECT * FROM read_%s(%s)"
              .formatted(layout.getValue(), format, literal);
      List<Double> seconds = new ArrayList<>();
      double cpuSeconds = 0;
      for (int round = -rounds; round < rounds; round++) {
        update(
            connection,
            "DROP TABLE IF EXISTS bench_load" + StowageSystemUnderTest.purgeClause(connection));
        CpuTimeByRoleMeter meter = new CpuTimeByRoleMeter(nodes);
        long start = System.nanoTime();
        update(connection, load);
        copies.await();
        if (round >= 0) {
          seconds.add((System.nanoTime() - start) / 1e9);
          cpuSeconds += nodes.isEmpty() ? 0 : meter.millis("worker") / 1e3 / rounds;
        }
        requireAllRows(connection, rows);
      }
      long bytes =
          Long.parseLong(
              value(connection, "SELECT bytes FROM system.tables WHERE name = 'bench_load'"));
      report(layout.getKey(), workers, rows, bytes, seconds.stream().sorted().toList(), cpuSeconds);
    }
    update(connection, "DROP TABLE bench_load" + StowageSystemUnderTest.purgeClause(connection));
  }

  private static void requireAllRows(Connection connection, long rows) throws SQLException {
    String found = value(connection, "SELECT count(*) || ' ' || sum(id) FROM bench_load");
    if (!found.equals(rows + " " + rows * (rows + 1) / 2)) {
      throw new SQLException("the loaded table has the wrong count and sum of ids: " + found);
    }
  }

  /** Bytes are those of one copy of the loaded table, as the 70 TB are. */
  private void report(
      String layout, long workers, long rows, long bytes, List<Double> seconds, double cpuSeconds) {
    double median = seconds.get(seconds.size() / 2);
    double megabytesPerSecond = bytes / 1e6 / median;
    double perWorker = megabytesPerSecond / workers;
    command
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "load format=%s layout=%s workers=%d rows=%d mb=%.0f seconds=%.2f (%.2f to %.2f) worker_cpu_s=%.1f mb_per_s=%.1f times_one_worker=%.1f hours_for_70tb_on_600=%.2f%n",
            format,
            layout,
            workers,
            rows,
            bytes / 1e6,
            median,
            seconds.getFirst(),
            seconds.getLast(),
            cpuSeconds,
            megabytesPerSecond,
            megabytesPerSecond / oneWorker.computeIfAbsent(layout, _ -> perWorker),
            TARGET_BYTES / 1e6 / (perWorker * TARGET_WORKERS) / 3600);
  }

  private static Connection connect(URI coordinator) throws SQLException {
    ClusterConnectionUrl cluster = new ClusterConnectionUrl(coordinator);
    return DriverManager.getConnection(cluster.forJdbc(), cluster.jdbcProperties());
  }

  private static void update(Connection connection, String sql) throws SQLException {
    try (java.sql.Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static String value(Connection connection, String query) throws SQLException {
    try (java.sql.Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getString(1);
    }
  }

  private static String quoted(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
