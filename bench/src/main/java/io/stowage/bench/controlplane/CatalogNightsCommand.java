package io.stowage.bench.controlplane;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.CpuTimeByRoleMeter;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.TemporaryClusterOptions;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./stowage bench catalog-nights}: what nights of a large cluster cost its catalog. */
@Command(
    name = "catalog-nights",
    description =
        "Runs nights that replace their outputs, on a real coordinator and catalog that hold many large tables. The workers are stand-ins, so no answer is checked.",
    showDefaultValues = true)
public final class CatalogNightsCommand implements Callable<Integer> {
  private static final long DAY_FILE_BYTES = 1_500_000;

  private static final Duration LONGEST_RESTART = Duration.ofMinutes(10);

  private static final List<String> NODES =
      List.of(
          "--workers=0",
          "--catalogs=1",
          "--catalog-memory=4g",
          "--coordinator-memory=4g",
          "--layout-budget=0");

  /** The gigabytes of each table, for groups of tables in turn. Their mean is 3.4. */
  private static final List<Double> SIZES =
      List.of(
          .25, 1., .25, 4., .25, 1., .25, 16., .25, 1., .25, 4., .25, 1., .25, 32., .25, 1., .25,
          4.);

  /** One job in so many reads a day of a table of days. */
  private static final int JOBS_PER_READ_OF_A_DAY = 20;

  private static final Map<String, String> HUGE_CHANGES =
      ImmutableMap.of(
          "drop", "DROP TABLE days_0",
          "undrop", "UNDROP TABLE days_0",
          "truncate", "TRUNCATE days_0",
          "purge", "DROP TABLE days_0 PURGE");

  @Spec CommandSpec command;
  @Mixin TemporaryClusterOptions premises;
  @Mixin StandInOptions standIns;

  @Option(
      names = "--tables",
      paramLabel = "N",
      description = "Stored tables, of 3.4 GB on average.")
  int tables = 20_000;

  @Option(
      names = "--tables-of-days",
      paramLabel = "N",
      description = "Further ones, with a file of 1.5 MB for each day and worker.")
  int tablesOfDays = 3;

  @Option(names = "--days", paramLabel = "N", description = "Subpartitions of each of those.")
  int days = 1095;

  @Option(names = "--nights", paramLabel = "N", description = "Nights to run.")
  int nights = 3;

  @Option(names = "--jobs", paramLabel = "N", description = "Jobs of each night.")
  int jobs = 9000;

  @Option(names = "--concurrency", paramLabel = "N", description = "Jobs at a time.")
  int concurrency = 8;

  @Option(names = "--idle-seconds", paramLabel = "N", description = "The pause after each night.")
  int idleSeconds = 20;

  @Option(names = "--seed", paramLabel = "N", description = "Chooses the tables that jobs read.")
  long seed = 1;

  @Option(names = "--json", paramLabel = "FILE", description = "Writes the figures there too.")
  Optional<Path> json = Optional.empty();

  private record Night(double catalogMillisPerJob, double idleCores, long longestWaitMillis) {}

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    NamedFigures figures;
    try (TemporaryFolder scratch = premises.scratch();
        LocalClusterController cluster = premises.cluster(scratch)) {
      cluster.start(NODES);
      ClusterSecrets secrets = ClusterSecrets.read(cluster.secrets());
      try (var workers = new StubWorkerPool(secrets, cluster.addressesOf("coordinator"));
          var transport = new RpcTransport(secrets);
          var system = new StowageSystemUnderTest(cluster.urls(), "aware")) {
        workers.start(standIns.paces(), scratch.folder());
        // The first write fixes the placement.
        system.submit("CREATE TABLE first AS SELECT 1 AS id");
        Catalog catalog = new RemoteCatalog(transport, cluster.addressesOf("catalog"));
        load(new StoredTableLoader(catalog, workers), catalog.topology().groupWidths());
        figures = measure(cluster, catalog, system);
        Catalog patient =
            new RemoteCatalog(transport, cluster.addressesOf("catalog"), LONGEST_RESTART);
        figures.add("restart_s", secondsToRestart(cluster, patient));
      }
    }
    command.commandLine().getOut().println(figures);
    if (json.isPresent()) {
      new ObjectMapper().writeValue(json.get().toFile(), figures);
    }
    return ExitCode.OK;
  }

  private void load(StoredTableLoader loader, GroupWidthPolicy widths) {
    IntToLongFunction bytes = group -> Math.round(SIZES.get(group % SIZES.size()) * 1e9);
    loader.load(tables, bytes, group -> widths.widthFor((double) bytes.applyAsLong(group)));
    IntStream.range(0, tablesOfDays)
        .parallel()
        .forEach(table -> loader.loadDays("days_" + table, days, DAY_FILE_BYTES));
  }

  private NamedFigures measure(
      LocalClusterController cluster, Catalog catalog, StowageSystemUnderTest system)
      throws IOException, InterruptedException, SQLException {
    long bytes = catalog.call(new CatalogQuery.SumTableBytes());
    List<LocalClusterController.Node> nodes = cluster.nodes();
    List<Night> costs = new ArrayList<>();
    NamedFigures waitsForDrops = new NamedFigures();
    try (var waits = new CommandWaitProbe(catalog)) {
      for (int night = 0; night < nights; night++) {
        var _ = waits.takeLongestMillis();
        var busy = new CpuTimeByRoleMeter(nodes);
        runNight(system, night);
        double perJob = busy.millis("catalog") / jobs;
        var idle = new CpuTimeByRoleMeter(nodes);
        Thread.sleep(Duration.ofSeconds(idleSeconds));
        costs.add(
            new Night(
                perJob, idle.millis("catalog") / 1e3 / idleSeconds, waits.takeLongestMillis()));
        command.commandLine().getErr().println(costs.getLast());
      }
      for (var change : HUGE_CHANGES.entrySet()) {
        system.submit(change.getValue());
        waitsForDrops.add(change.getKey() + "_wait_ms", (double) waits.takeLongestMillis());
      }
    }
    return new NamedFigures()
        .add(
            "last_night_over_first",
            costs.getLast().catalogMillisPerJob / costs.getFirst().catalogMillisPerJob)
        .add("catalog_cpu_ms_per_job", costs.getLast().catalogMillisPerJob)
        .add("first_idle_cores", costs.getFirst().idleCores)
        .add("last_idle_cores", costs.getLast().idleCores)
        .add(
            "longest_wait_ms",
            (double) costs.stream().mapToLong(Night::longestWaitMillis).max().orElse(0))
        .addAll(waitsForDrops)
        .add("terabytes", (double) bytes / 1e12);
  }

  private void runNight(StowageSystemUnderTest system, int night)
      throws IOException, InterruptedException {
    var random = new SplittableRandom(seed);
    List<Callable<Integer>> all = new ArrayList<>();
    for (int job = 0; job < jobs; job++) {
      String input =
          job % JOBS_PER_READ_OF_A_DAY == 0
              ? "days_%d WHERE a = %d"
                  .formatted(random.nextInt(tablesOfDays), Math.floorMod(night - nights, days))
              : "stored_" + random.nextInt(tables);
      String sql =
          "CREATE OR REPLACE TABLE output_%d AS SELECT id, b, c + %d AS c FROM %s"
              .formatted(job, night, input);
      all.add(
          () -> {
            system.submit(sql);
            return 0;
          });
    }
    try (ExecutorService threads = Executors.newFixedThreadPool(concurrency)) {
      for (Future<Integer> job : threads.invokeAll(all)) {
        job.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("a job failed: " + e.getCause(), e);
    }
  }

  /** From the death of the only member until it answers again. */
  private static double secondsToRestart(LocalClusterController cluster, Catalog catalog)
      throws IOException {
    for (ProcessHandle member : cluster.status().processes(node -> node.role().equals("catalog"))) {
      member.destroyForcibly();
      member.onExit().join();
    }
    Stopwatch clock = Stopwatch.createStarted();
    cluster.grow(NODES);
    var _ = catalog.call(new CatalogQuery.ListLiveAttempts());
    return (double) clock.elapsed().toMillis() / 1e3;
  }
}
