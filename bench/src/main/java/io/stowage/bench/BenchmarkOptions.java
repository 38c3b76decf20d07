package io.stowage.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.stowage.bench.comparison.ComparedSystem;
import io.stowage.bench.comparison.RunningSystemUnderTest;
import io.stowage.bench.comparison.SystemComparisonResult;
import io.stowage.bench.comparison.SystemComparisonRunner;
import io.stowage.bench.faults.inject.LinuxNamespaceSandbox;
import io.stowage.bench.runner.AnswerChecker;
import io.stowage.bench.runner.BenchmarkReport;
import io.stowage.bench.runner.WorkloadRunner;
import io.stowage.bench.workload.BenchmarkJobList;
import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadJob;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/**
 * The command-line options that all workloads share. {@link #measure} runs the benchmark that they
 * describe.
 */
final class BenchmarkOptions {
  enum SystemName {
    STOWAGE,
    SPARK,
    DUCKDB
  }

  enum PlannerName {
    AWARE,
    BLIND,
    NAIVE
  }

  @Spec(Spec.Target.MIXEE)
  CommandSpec command;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Size of the tables; may be a fraction.")
  double scale = 1;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Decides the freight tables' rows, and the jobs.")
  long seed = 1;

  @Option(names = "--concurrency", paramLabel = "N", description = "Jobs at a time.")
  int concurrency = 8;

  @Option(
      names = "--warmup",
      paramLabel = "N",
      description =
          "Untimed jobs first, from another seed. Default: as many as are timed; for Spark, at least 400.")
  @Nullable Integer warmup;

  @Option(names = "--system", paramLabel = "NAME", description = "stowage, spark or duckdb.")
  SystemName system = SystemName.STOWAGE;

  @Option(
      names = "--planner",
      paramLabel = "NAME",
      description = "Stowage's planner: aware, blind or naive.")
  PlannerName planner = PlannerName.AWARE;

  @Option(
      names = "--contestants",
      split = ",",
      paramLabel = "NAME",
      description =
          "Instead of one system, compares the first of these with the others: aware, blind, naive, spark, duckdb (on Parquet files), duckdb_tables (on its own tables in memory).")
  @Nullable List<ComparedSystem> contestants;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "How often the contestants take turns, each time at new jobs.")
  int rounds = 3;

  @Option(
      names = "--each-alone",
      description =
          "After the contestants' rounds, runs one job of each template alone, and prints its processor time and exchanged bytes.")
  boolean eachAlone;

  @Option(
      names = "--reuse",
      paramLabel = "CLASS",
      description = "Times only the freight jobs that can reuse all, some or none of the layouts.")
  @Nullable String reuse;

  @Option(
      names = "--templates",
      split = ",",
      paramLabel = "NAME",
      description = "Times only these. Other jobs that they read run first, untimed.")
  @Nullable List<String> templates;

  @Option(
      names = "--scratch",
      paramLabel = "FOLDER",
      defaultValue = "${sys:java.io.tmpdir}",
      description = "Where temporary files go, the local cluster's too. Name a real disk.")
  Path scratchParent;

  @Option(
      names = "--json",
      paramLabel = "FILE",
      description = "Also write the report, with every job, as JSON.")
  @Nullable Path json;

  // On, it checks runs that are too large for DuckDB; no gain in time was measured. It is off
  // because it misses errors that all runs share. Turn it on only at such sizes. See
  // journal/measuring-the-network.md.
  @Option(
      names = "--checksums",
      paramLabel = "FILE",
      description =
          "For sizes beyond DuckDB's reach. Instead of checking against it, compares each output's checksum with that of the job's first run, by any planner, which this file keeps.")
  @Nullable Path checksums;

  @Option(names = "--progress", description = "Prints a line as each table and each job is done.")
  boolean progress;

  @Mixin BenchmarkClusterOptions clusterOptions;

  /** Runs the benchmark, prints its report, and returns the exit code. */
  int measure(String name, Workload workload, int jobs)
      throws SQLException, IOException, InterruptedException {
    return measure(name, workload, jobs, _ -> List.of());
  }

  /** As above, and prints the lines of {@code remarks} below the report of a single system. */
  int measure(
      String name, Workload workload, int jobs, Function<BenchmarkReport, List<String>> remarks)
      throws SQLException, IOException, InterruptedException {
    validate(workload, jobs);
    if ((clusterOptions.capsLinks() || clusterOptions.ownNetwork)
        && !LinuxNamespaceSandbox.inside()) {
      return LinuxNamespaceSandbox.rerun(command);
    }
    clusterOptions.pin();
    BenchmarkJobSource jobSource = new BenchmarkJobSource(name, workload, jobs, this);
    try (SystemsUnderTestLauncher systems = new SystemsUnderTestLauncher(this, name, workload)) {
      List<RunningSystemUnderTest> entries = systems.startAndLoad(names());
      if (clusterOptions.loadOnly) {
        return CommandLine.ExitCode.OK;
      }
      AnswerChecker answers = entries.getFirst().runner().answers();
      for (RunningSystemUnderTest entry : entries) {
        entry.runner().warmUp(jobSource.warmUp(entry.contestant()));
      }
      if (contestants != null) {
        SystemComparisonResult comparison =
            new SystemComparisonRunner(entries, jobSource).run(rounds, seed, eachAlone);
        return print(
            comparison.lines(answers.conclusion()), comparison, comparison.problems() == 0);
      }
      BenchmarkReport report =
          entries
              .getFirst()
              .run(
                  jobSource.setup(soleContestant(), seed, concurrency),
                  jobSource.jobList("night", seed),
                  WorkloadRunner.TimingListener.NONE);
      List<String> lines = new ArrayList<>(report.lines());
      lines.addAll(remarks.apply(report));
      if (checksums != null) {
        lines.add(answers.conclusion());
      }
      return print(lines, report, report.problems().isEmpty());
    }
  }

  /**
   * Makes the benchmark a comparison that ends with each template alone. Its contestants are
   * Stowage and DuckDB, unless the command line names others.
   */
  void compareEachTemplate() {
    eachAlone = true;
    if (contestants == null) {
      boolean namesOne =
          Stream.of("--system", "--planner", "--checksums", "--link-mbit")
              .anyMatch(command.commandLine().getParseResult()::hasMatchedOption);
      contestants =
          namesOne
              ? List.of(soleContestant())
              : List.of(ComparedSystem.AWARE, ComparedSystem.DUCKDB);
    }
  }

  boolean wants(WorkloadJob job) {
    return (reuse == null || job.group().equals("reuses " + reuse))
        && (templates == null || templates.contains(job.template()));
  }

  private List<ComparedSystem> names() {
    return contestants == null ? List.of(soleContestant()) : contestants;
  }

  private ComparedSystem soleContestant() {
    return ComparedSystem.valueOf((system == SystemName.STOWAGE ? planner : system).name());
  }

  private int print(List<String> lines, Object results, boolean allRight) throws IOException {
    lines.forEach(command.commandLine().getOut()::println);
    if (json != null) {
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .writerWithDefaultPrettyPrinter()
          .writeValue(json.toFile(), results);
    }
    return allRight ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private void validate(Workload workload, int jobs) {
    require(
        scale > 0
            && jobs > 0
            && concurrency > 0
            && rounds > 0
            && clusterOptions.workers > 0
            && clusterOptions.cores() > 0
            && (warmup == null || warmup >= 0),
        "The scale and all counts must be positive; only --warmup may be 0.");
    require(
        !clusterOptions.noLoad
            || (clusterOptions.namesRunningCluster() && system == SystemName.STOWAGE),
        "--no-load needs a running Stowage cluster: name it with --url or --dir.");
    require(
        !clusterOptions.loadOnly
            || (clusterOptions.namesRunningCluster() && !clusterOptions.noLoad),
        "--load-only needs a running cluster, named with --url or --dir, and excludes --no-load.");
    require(
        (checksums == null && clusterOptions.linkMbit == null)
            || names().stream().allMatch(ComparedSystem::isStowage),
        "--checksums and --link-mbit work only with Stowage's planners.");
    require(
        clusterOptions.linkMbit == null || clusterOptions.linkMbit > 0,
        "--link-mbit must be positive.");
    require(
        !clusterOptions.sharedLink || clusterOptions.capsLinks(),
        "--shared-link needs --link-mbit, and works only with the temporary cluster.");
    require(
        (clusterOptions.layoutBudget == null && !clusterOptions.ownNetwork)
            || !clusterOptions.namesRunningCluster(),
        "--layout-budget and --own-network work only with the temporary cluster.");
    require(
        clusterOptions.cpus == null || !clusterOptions.namesRunningCluster(),
        "--cpus cannot pin a running cluster: start it, and the benchmark, under taskset.");
    require(
        contestants == null || Set.copyOf(contestants).size() == contestants.size(),
        "Name each contestant once.");
    require(!eachAlone || contestants != null, "--each-alone needs --contestants.");
    List<WorkloadJob> sample = BenchmarkJobList.sample(workload);
    List<String> known = sample.stream().map(WorkloadJob::template).sorted().toList();
    require(
        templates == null || known.containsAll(templates),
        "The templates are: " + String.join(", ", known));
    require(
        sample.stream().anyMatch(this::wants),
        "No job of this workload fits --reuse and --templates. The classes are all, some and none.");
  }

  private void require(boolean condition, String otherwise) {
    if (!condition) {
      throw new ParameterException(command.commandLine(), otherwise);
    }
  }
}
