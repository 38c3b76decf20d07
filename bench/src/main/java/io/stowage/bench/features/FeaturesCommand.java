package io.stowage.bench.features;

import io.stowage.bench.reference.AnswerDifference;
import io.stowage.bench.reference.DuckDbDatabase;
import io.stowage.bench.reference.InMemoryRowComparison;
import io.stowage.bench.reference.JdbcResultRows;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.NamedFigures;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.ProcessCpuTime;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.TemporaryClusterOptions;
import io.stowage.bench.workload.WorkloadTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./stowage bench features}. Every answer is compared with DuckDB's. */
@Command(
    name = "features",
    description =
        "Compares the processor time of each family of functions and statements with DuckDB's.",
    showDefaultValues = true)
public final class FeaturesCommand implements Callable<Integer> {
  private static final int CORES = 4;
  private static final int RUNS = 4;

  /** A statement that takes longer is run only once. */
  private static final double SLOW_SECONDS = 4;

  private static final double TICK_SECONDS = 0.01;

  @Spec CommandSpec command;
  @Mixin TemporaryClusterOptions premises;

  @Option(
      names = "--rows",
      paramLabel = "N",
      split = ",",
      description = "Sizes of the table, in the order in which they run.")
  List<Long> sizes = List.of(2_000_000L, 20_000L);

  @Option(
      names = "--only",
      paramLabel = "REGEX",
      description = "Runs the lines whose names contain this.")
  Pattern only = Pattern.compile("");

  @Option(names = "--seed", paramLabel = "N", description = "Decides the rows.")
  int seed = 1;

  private interface Runner {
    JdbcResultRows run(String sql) throws SQLException;
  }

  private interface Writer {
    void run(String sql) throws SQLException;
  }

  private record Timing(double seconds, JdbcResultRows answer) {}

  private record Database(Runner queries, Writer writes, List<ProcessHandle> processes) {
    /** The least processor time of several runs, since the first ones also compile code. */
    Timing time(Feature.Statements statements) throws SQLException {
      Timing best = timeOnce(statements);
      for (int run = 1; run < RUNS && best.seconds() < SLOW_SECONDS; run++) {
        Timing next = timeOnce(statements);
        best = next.seconds() < best.seconds() ? next : best;
      }
      return best;
    }

    private Timing timeOnce(Feature.Statements statements) throws SQLException {
      for (String sql : statements.before()) {
        writes.run(sql);
      }
      double start = ProcessCpuTime.seconds(processes);
      if (statements.check().isEmpty()) {
        JdbcResultRows rows = queries.run(statements.timed());
        return new Timing(ProcessCpuTime.seconds(processes) - start, rows);
      }
      writes.run(statements.timed());
      return new Timing(
          ProcessCpuTime.seconds(processes) - start, queries.run(statements.check().get()));
    }
  }

  private int wrong;
  private int overTwice;
  private double worstRatio;

  @Override
  public Integer call() throws IOException, SQLException {
    try (TemporaryFolder scratch = premises.scratch();
        LocalClusterController cluster = premises.cluster(scratch);
        DuckDbDatabase duckDb = DuckDbDatabase.onDisk(scratch.folder(), CORES)) {
      cluster.start(
          List.of(
              "--port=0",
              "--workers=2",
              "--catalogs=1",
              "--worker-cores=" + CORES / 2,
              "--worker-memory=3g",
              "--layout-budget=0"));
      LocalClusterController.Status status = cluster.status();
      try (var _ = new NoNaiveFallbackAssertion(status.urls());
          var stowage = new StowageSystemUnderTest(status.urls(), "aware")) {
        Path files = Files.createDirectory(scratch.folder().resolve("files"));
        stowage.submit("CREATE LOCATION files '%s'".formatted(files.toUri()));
        duckDb.execute("CREATE TYPE JSONB AS JSON");
        for (long rows : sizes) {
          String query =
              Feature.resource("table.sql")
                  .replace("SEED", Integer.toString(seed))
                  .replace("ROW_COUNT", Long.toString(rows));
          var table =
              new WorkloadTable.Computed(
                  "parcels", "PARTITIONED BY HASH (id) SORTED BY (id)", query);
          stowage.load(table);
          duckDb.load(table);
          duckDb.execute("CHECKPOINT");
          for (String file : List.of("parcels.csv", "parcels.parquet")) {
            duckDb.execute(
                "COPY (SELECT id, depot, buyer, price, weight, at_time, code, note FROM parcels) TO "
                    + DuckDbDatabase.literal(files.resolve(file)));
          }
          for (String file : List.of("nested.json", "nested.parquet")) {
            duckDb.execute(
                "COPY (SELECT id, code, stops, {'buyer': buyer, 'depot': depot, 'note': note} AS consignee FROM parcels) TO "
                    + DuckDbDatabase.literal(files.resolve(file)));
          }
          compare(
              rows,
              Feature.all(files.toUri().toString()),
              new Database(
                  stowage::longQuery,
                  stowage::submit,
                  status.processes(node -> node.role().equals("worker"))),
              new Database(duckDb::query, duckDb::execute, List.of(ProcessHandle.current())));
        }
      }
    }
    command
        .commandLine()
        .getOut()
        .println(
            "features "
                + new NamedFigures()
                    .add("over_twice", overTwice)
                    .add("worst_ratio", worstRatio)
                    .add("wrong_or_failed", wrong));
    return wrong == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void compare(long rows, List<Feature> features, Database stowage, Database duckDb) {
    PrintWriter out = command.commandLine().getOut();
    out.printf(
        "%-22s %10s %10s %7s%n", "%,d rows".formatted(rows), "workers ms", "DuckDB ms", "ratio");
    for (Feature feature :
        features.stream().filter(it -> only.matcher(it.name()).find()).toList()) {
      try {
        Timing ours = stowage.time(feature.stowage());
        Timing theirs = duckDb.time(feature.duckDb());
        double ratio = ours.seconds() / Math.max(TICK_SECONDS, theirs.seconds());
        Optional<AnswerDifference> difference =
            InMemoryRowComparison.asMultisets(theirs.answer(), ours.answer());
        out.printf(
            "%-22s %10.0f %10.0f %7.1f %s%n",
            feature.name(),
            1e3 * ours.seconds(),
            1e3 * theirs.seconds(),
            ratio,
            difference.map(it -> "WRONG: " + it).orElse(""));
        wrong += difference.isPresent() ? 1 : 0;
        // DuckDB computes the exact ones in DOUBLE.
        if (!feature.name().startsWith("exact")) {
          overTwice += ours.seconds() > 2 * (theirs.seconds() + TICK_SECONDS) ? 1 : 0;
          worstRatio = Math.max(worstRatio, ratio);
        }
      } catch (SQLException e) {
        out.printf("%-22s FAILED: %s%n", feature.name(), e.getMessage());
        wrong++;
      }
    }
  }
}
