package io.stowage.bench.demo;

import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.AnswerChecker;
import io.stowage.bench.runner.BenchmarkJobOutcome;
import io.stowage.bench.runner.ChecksumAnswerChecker;
import io.stowage.bench.runner.DuckDbAnswerChecker;
import io.stowage.bench.runner.WorkloadRunner;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.BenchmarkJobList;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./stowage demo}. It exits with 0 only if every job published the right answer. */
@Command(
    name = "stowage demo",
    showDefaultValues = true,
    description = "Runs a night of jobs on a temporary cluster, and shows what layout reuse saved.")
public final class DemoCommand implements Callable<Integer> {
  private static final long SEED = 1;
  private static final int JOBS = 40;
  private static final int CONCURRENCY = 4;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Size of the tables; 1 is about 20 million rows.")
  double scale = 0.05;

  private final PrintStream out = System.out;
  private final long startNanos = System.nanoTime();

  public static void main(String[] args) {
    System.exit(new CommandLine(new DemoCommand()).execute(args));
  }

  @Override
  public Integer call() throws InterruptedException {
    FreightWorkload freight = new FreightWorkload(scale, SEED);
    try (TemporaryFolder scratch =
            TemporaryFolder.in(Path.of(System.getProperty("java.io.tmpdir")));
        LocalClusterController cluster =
            new LocalClusterController(
                Path.of(System.getProperty("stowage.launcher")),
                scratch.folder().resolve("cluster"));
        DuckDbAnswerChecker duckDb =
            hasDuckDb() ? new DuckDbAnswerChecker(freight.tables(), scratch.folder()) : null) {
      AnswerChecker answers =
          duckDb != null
              ? duckDb
              : new ChecksumAnswerChecker(scratch.folder().resolve("checksums.json"), "demo");
      say("Starting a cluster: a catalog, a coordinator and three workers");
      cluster.start(List.of("--catalogs", "1", "--workers", "3"));
      DemoSavingsReport savings = compare(freight, cluster.urls(), answers);
      say("Stopping the cluster and removing its files");
      savings.lines().forEach(out::println);
      return savings.allRight() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    } catch (SQLException | IOException e) {
      System.err.println("The demo could not go on: " + e.getMessage());
      return CommandLine.ExitCode.SOFTWARE;
    }
  }

  /**
   * Runs the night under both planners. Blind goes second, so that any remaining JIT warm-up
   * favours it.
   */
  private DemoSavingsReport compare(FreightWorkload freight, List<URI> urls, AnswerChecker answers)
      throws SQLException, IOException, InterruptedException {
    try (var _ = new NoNaiveFallbackAssertion(urls);
        SystemUnderTest aware =
            new ProgressPrintingSystemUnderTest(
                new StowageSystemUnderTest(urls, "aware"), this::say);
        SystemUnderTest blind =
            new ProgressPrintingSystemUnderTest(
                new StowageSystemUnderTest(urls, "blind"), this::say)) {
      WorkloadRunner first = new WorkloadRunner(aware, answers, CONCURRENCY, this::say);
      first.load(freight.tables());
      first.warmUp(BenchmarkJobList.of(freight, _ -> true, "warm", JOBS, ~SEED));
      BenchmarkJobList jobList = BenchmarkJobList.of(freight, _ -> true, "night", JOBS, SEED);
      say("The night, with the planner aware of how the tables are stored");
      List<BenchmarkJobOutcome> withReuse = first.run(jobList, WorkloadRunner.TimingListener.NONE);
      say("The same night, with the planner blind to that");
      return new DemoSavingsReport(
          hasDuckDb() ? "DuckDB's" : "the other planner's",
          withReuse,
          new WorkloadRunner(blind, answers, CONCURRENCY, this::say)
              .run(jobList, WorkloadRunner.TimingListener.NONE));
    }
  }

  /** A release leaves it out, and the two planners then check each other. */
  private static boolean hasDuckDb() {
    return DriverManager.drivers()
        .anyMatch(driver -> driver.getClass().getPackageName().equals("org.duckdb"));
  }

  private void say(String line) {
    out.printf(Locale.ROOT, "%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
  }
}
