package io.stowage.bench.controlplane;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.BenchmarkJobStatistics.Percentiles;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.CpuTimeByRoleMeter;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.TemporaryClusterOptions;
import io.stowage.protocol.rpc.ClusterSecrets;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench stand-in-fleet}: what a few slow workers cost a job that spans a large
 * cluster, and what a task costs the coordinator, and how long small jobs queue on one narrow
 * table.
 */
@Command(
    name = "stand-in-fleet",
    description =
        "Times a wide job on equal stand-in workers and with some slow ones, and many small jobs on one table. The coordinators and the catalog are real, but no answer is checked.",
    showDefaultValues = true)
public final class StandInFleetCommand implements Callable<Integer> {
  /** Heartbeats show a change of speed within this. */
  private static final Duration NOTICE = Duration.ofSeconds(8);

  /** The other tables have so many times fewer and more rows, and are cut accordingly. */
  private static final int SMALLER = 40;

  /** With less, the timed job would need relays, whose rows a stand-in cannot count. */
  private static final long MEMORY = 2L << 30;

  private static final int LARGER = 16;
  private static final int HOT_ROWS = 2_000_000;
  private static final int HOT_CLIENTS = 16;
  private static final Duration HOT_TIME = Duration.ofSeconds(20);

  @Spec CommandSpec command;
  @Mixin TemporaryClusterOptions premises;
  @Mixin StandInOptions standIns;

  @Option(names = "--rows", paramLabel = "N", description = "For each worker.")
  long rows = 20_000_000;

  @Option(names = "--jobs", paramLabel = "N", description = "Jobs of each measurement.")
  int jobs = 3;

  @Option(
      names = "--parts",
      split = ",",
      paramLabel = "PART",
      description = "Of ${COMPLETION-CANDIDATES}.")
  List<Part> parts = List.of(Part.values());

  @Option(names = "--json", paramLabel = "FILE", description = "Writes the figures there too.")
  Optional<Path> json = Optional.empty();

  private int constant;

  enum Part {
    COST,
    SLOW,
    HOT
  }

  private record Measurement(double seconds, double tasks, double coordinatorMicrosPerTask) {}

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    NamedFigures figures;
    try (TemporaryFolder scratch = premises.scratch();
        LocalClusterController cluster = premises.cluster(scratch)) {
      cluster.start(
          List.of(
              "--workers=0",
              "--catalogs=1",
              "--coordinators=2",
              "--coordinator-memory=4g",
              "--layout-budget=0"));
      ClusterSecrets secrets = ClusterSecrets.read(cluster.secrets());
      try (var workers = new StubWorkerPool(secrets, cluster.addressesOf("coordinator"), MEMORY);
          var system = new StowageSystemUnderTest(cluster.urls(), "aware")) {
        workers.start(Collections.nCopies(standIns.workers, StubPace.AT_ONCE), scratch.folder());
        figures = measure(cluster, workers, system);
      }
    }
    command.commandLine().getOut().println(figures);
    if (json.isPresent()) {
      new ObjectMapper().writeValue(json.get().toFile(), figures);
    }
    return ExitCode.OK;
  }

  private NamedFigures measure(
      LocalClusterController cluster, StubWorkerPool workers, StowageSystemUnderTest system)
      throws IOException, InterruptedException, SQLException {
    NamedFigures figures = new NamedFigures();
    if (parts.contains(Part.SLOW)) {
      create("usual", rows * standIns.workers, system);
      var _ = run("usual", cluster, workers, system);
      setPaces(workers, Collections.nCopies(standIns.workers, standIns.usualPace()));
      Measurement equal = run("usual", cluster, workers, system);
      setPaces(workers, standIns.paces());
      Measurement uneven = run("usual", cluster, workers, system);
      figures
          .add("slow_ratio", uneven.seconds() / equal.seconds())
          .add("equal_s", equal.seconds())
          .add("uneven_s", uneven.seconds())
          .add("equal_tasks", equal.tasks())
          .add("uneven_tasks", uneven.tasks());
      setPaces(workers, Collections.nCopies(standIns.workers, StubPace.AT_ONCE));
    }
    if (parts.contains(Part.COST)) {
      create("smaller", rows * standIns.workers / SMALLER, system);
      create("larger", LARGER * rows * standIns.workers, system);
      var _ = run("larger", cluster, workers, system);
      Measurement few = run("smaller", cluster, workers, system);
      Measurement many = run("larger", cluster, workers, system);
      figures
          .add("few_tasks", few.tasks())
          .add("few_us_per_task", few.coordinatorMicrosPerTask())
          .add("many_tasks", many.tasks())
          .add("many_us_per_task", many.coordinatorMicrosPerTask());
    }
    if (parts.contains(Part.HOT)) {
      create("hot", HOT_ROWS, system);
      var _ = runHot(system);
      setPaces(workers, Collections.nCopies(standIns.workers, standIns.usualPace()));
      double[] millis = runHot(system);
      figures
          .add("hot_jobs_per_s", (double) millis.length / HOT_TIME.toSeconds())
          .add("hot_p50_ms", Percentiles.percentile(millis, 50))
          .add("hot_p99_ms", Percentiles.percentile(millis, 99));
    }
    return figures;
  }

  private static void setPaces(StubWorkerPool workers, List<StubPace> paces)
      throws InterruptedException {
    workers.setPaces(paces);
    Thread.sleep(NOTICE);
  }

  private void create(String table, long count, StowageSystemUnderTest system) throws SQLException {
    system.submit(
        "CREATE TABLE %s PARTITIONED BY HASH (id) SORTED BY (id) AS SELECT i AS id, i * 7 AS k, i * 3 AS v FROM generate_series(1::bigint, %d) g(i)"
            .formatted(table, count));
  }

  /** Returns the jobs' times in ascending order. */
  private double[] runHot(StowageSystemUnderTest system) throws IOException, InterruptedException {
    int first = ++constant;
    return ClosedLoopJobSubmitter.run(
            system,
            HOT_CLIENTS,
            HOT_TIME,
            (client, n) ->
                ClosedLoopJobSubmitter.job(
                    "output_" + client,
                    "",
                    "SELECT k, sum(v + %d) * %d AS total FROM hot GROUP BY k".formatted(n, first)))
        .stream()
        .mapToDouble(Double::doubleValue)
        .sorted()
        .toArray();
  }

  private Measurement run(
      String table,
      LocalClusterController cluster,
      StubWorkerPool workers,
      StowageSystemUnderTest system)
      throws IOException, SQLException {
    var meter = new CpuTimeByRoleMeter(cluster.nodes());
    long tasksBefore = workers.receivedTasks();
    long start = System.nanoTime();
    for (int i = 0; i < jobs; i++) {
      system.submit(
          "CREATE OR REPLACE TABLE output AS SELECT id, k, r, rank() OVER (PARTITION BY v ORDER BY r) + %1$d AS s FROM (SELECT *, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM %2$s) t"
              .formatted(++constant, table));
    }
    double seconds = (double) (System.nanoTime() - start) / 1e9;
    double tasks = (double) (workers.receivedTasks() - tasksBefore);
    return new Measurement(seconds / jobs, tasks / jobs, 1e3 * meter.millis("coordinator") / tasks);
  }
}
