package io.stowage.bench;

import io.stowage.bench.arrivals.JobArrivalsBenchmarkCommand;
import io.stowage.bench.arrivals.ReferenceChecksumsCommand;
import io.stowage.bench.controlplane.CatalogNightsCommand;
import io.stowage.bench.controlplane.ControlPlaneThroughputCommand;
import io.stowage.bench.controlplane.DurabilityCommand;
import io.stowage.bench.controlplane.JobLatencyCommand;
import io.stowage.bench.controlplane.StandInFleetCommand;
import io.stowage.bench.faults.FaultTestCommand;
import io.stowage.bench.features.FeaturesCommand;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.hostile.HostileStatementFuzzer;
import io.stowage.bench.kernels.KernelBenchmarksCommand;
import io.stowage.bench.loading.LoadScalingCommand;
import io.stowage.bench.multinight.MultiNightBenchmarkCommand;
import io.stowage.bench.planning.PlanningBenchmark;
import io.stowage.bench.scheduling.LateFaultCommand;
import io.stowage.bench.scheduling.LongJobCommand;
import io.stowage.bench.scheduling.SharesCommand;
import io.stowage.bench.scheduling.SmallBesideLargeCommand;
import io.stowage.bench.scheduling.UnevenFleetCommand;
import io.stowage.bench.scoreboard.ScoreboardCommand;
import io.stowage.bench.skew.SkewedKeyWorkload;
import io.stowage.bench.tpcds.TpcdsWorkload;
import io.stowage.bench.tpch.TpchWorkload;
import io.stowage.optimizer.OptimizerSettings;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** {@code ./stowage bench}. It exits with 0 only if every job published the right answer. */
@Command(
    name = "stowage bench",
    description = "Times a workload and checks every answer against DuckDB.",
    subcommands = {
      ScoreboardCommand.class,
      SmallBesideLargeCommand.class,
      LateFaultCommand.class,
      UnevenFleetCommand.class,
      LongJobCommand.class,
      FeaturesCommand.class,
      SharesCommand.class,
      MultiNightBenchmarkCommand.class,
      JobArrivalsBenchmarkCommand.class,
      ReferenceChecksumsCommand.class,
      FaultTestCommand.class,
      HostileStatementFuzzer.class,
      ControlPlaneThroughputCommand.class,
      CatalogNightsCommand.class,
      StandInFleetCommand.class,
      DurabilityCommand.class,
      JobLatencyCommand.class,
      LoadScalingCommand.class,
      KernelBenchmarksCommand.class
    })
public final class BenchmarkCommand {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new CommandLine(new BenchmarkCommand())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (failure, command, _) -> {
              if (!(failure instanceof SQLException || failure instanceof IOException)) {
                throw failure;
              }
              command.getErr().println("The benchmark could not go on: " + failure.getMessage());
              return CommandLine.ExitCode.SOFTWARE;
            });
  }

  @Command(
      description = "A freight company's night of jobs, in rounds of 40.",
      showDefaultValues = true)
  int night(
      @Option(
              names = "--jobs",
              defaultValue = "200",
              paramLabel = "N",
              description = "Jobs to time.")
          int jobs,
      @Option(
              names = "--wide-values",
              description =
                  "Gives the tables values that pack badly: random 63-bit ids, long distinct text, times to the microsecond, DOUBLEs and many NULLs.")
          boolean wideValues,
      @Option(
              names = "--everyday",
              description =
                  "Runs a second set of jobs: merges by FULL JOIN, shares of totals, joins that multiply, pivots and other wordings that are easily planned badly.")
          boolean everyday,
      @Mixin BenchmarkOptions options)
      throws SQLException, IOException, InterruptedException {
    return options.measure(
        "night", new FreightWorkload(options.scale, options.seed, wideValues, everyday), jobs);
  }

  @Command(
      description = "Plans generated jobs for 600 workers, on one warm thread.",
      showDefaultValues = true)
  void planning(
      @Option(
              names = "--jobs",
              defaultValue = "9000",
              paramLabel = "N",
              description = "Jobs to time.")
          int jobs,
      @Option(
              names = "--seed",
              defaultValue = "1",
              paramLabel = "N",
              description = "Chooses tables and jobs.")
          long seed,
      @Option(
              names = "--budget",
              paramLabel = "N",
              description = "Alternatives that one search may cost.")
          Optional<Long> budget,
      @Option(
              names = "--second-layouts",
              defaultValue = "0",
              paramLabel = "N",
              description = "Second layouts of each table, half of them lagging.")
          int secondLayouts) {
    System.out.print(
        PlanningBenchmark.run(
            jobs,
            seed,
            secondLayouts,
            budget.map(OptimizerSettings.DEFAULT::withBudget).orElse(OptimizerSettings.DEFAULT)));
  }

  @Command(
      description =
          "Repartitioned joins, aggregates and windows, with and without a hot key. Use --concurrency 1.",
      showDefaultValues = true)
  int skew(
      @Option(
              names = "--jobs",
              defaultValue = "90",
              paramLabel = "N",
              description = "Jobs to time.")
          int jobs,
      @Mixin BenchmarkOptions options)
      throws SQLException, IOException, InterruptedException {
    return options.measure(
        "skew", new SkewedKeyWorkload(options.scale), jobs, SkewedKeyWorkload::slowdowns);
  }

  @Command(
      description =
          "TPC-DS beside DuckDB, in rounds of its 103 queries, and then each query alone.",
      showDefaultValues = true)
  int tpcds(
      @Option(
              names = "--jobs",
              defaultValue = "103",
              paramLabel = "N",
              description = "Jobs to time.")
          int jobs,
      @Mixin BenchmarkOptions options)
      throws SQLException, IOException, InterruptedException {
    options.compareEachTemplate();
    return options.measure("tpcds", new TpcdsWorkload(options.scale), jobs);
  }

  @Command(description = "TPC-H, in rounds of its 22 queries.", showDefaultValues = true)
  int tpch(
      @Option(
              names = "--jobs",
              defaultValue = "110",
              paramLabel = "N",
              description = "Jobs to time.")
          int jobs,
      @Mixin BenchmarkOptions options)
      throws SQLException, IOException, InterruptedException {
    return options.measure("tpch", new TpchWorkload(options.scale), jobs);
  }
}
