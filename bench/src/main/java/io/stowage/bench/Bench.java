package io.stowage.bench;

import io.stowage.bench.arrivals.Arrivals;
import io.stowage.bench.arrivals.Refer;
import io.stowage.bench.control.Headroom;
import io.stowage.bench.control.Latency;
import io.stowage.bench.faults.Faults;
import io.stowage.bench.freight.Freight;
import io.stowage.bench.hostile.HostileStatementFuzzer;
import io.stowage.bench.kernels.KernelBenchmarks;
import io.stowage.bench.planning.PlanningBenchmark;
import io.stowage.bench.skew.Skew;
import io.stowage.bench.tpch.Tpch;
import io.stowage.optimizer.Settings;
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
      Arrivals.class,
      Refer.class,
      Faults.class,
      HostileStatementFuzzer.class,
      Headroom.class,
      Latency.class,
      KernelBenchmarks.class
    })
public final class Bench {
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
    return new CommandLine(new Bench())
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
      @Mixin Run run)
      throws SQLException, IOException, InterruptedException {
    return run.measure("night", new Freight(run.scale, run.seed), jobs);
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
          Optional<Long> budget) {
    System.out.print(
        PlanningBenchmark.run(
            jobs, seed, budget.map(Settings.DEFAULT::withBudget).orElse(Settings.DEFAULT)));
  }

  @Command(
      description =
          "Repartitioned joins and aggregates, with and without a hot key. Use --concurrency 1.",
      showDefaultValues = true)
  int skew(
      @Option(
              names = "--jobs",
              defaultValue = "50",
              paramLabel = "N",
              description = "Jobs to time.")
          int jobs,
      @Mixin Run run)
      throws SQLException, IOException, InterruptedException {
    return run.measure("skew", new Skew(run.scale), jobs, Skew::slowdowns);
  }

  @Command(description = "TPC-H, in rounds of its 22 queries.", showDefaultValues = true)
  int tpch(
      @Option(
              names = "--jobs",
              defaultValue = "110",
              paramLabel = "N",
              description = "Jobs to time.")
          int jobs,
      @Mixin Run run)
      throws SQLException, IOException, InterruptedException {
    return run.measure("tpch", new Tpch(run.scale), jobs);
  }
}
