package io.stowage.bench;

import io.stowage.bench.night.Night;
import io.stowage.bench.night.Report;
import io.stowage.bench.reference.Scratch;
import io.stowage.bench.systems.DuckDbOnParquet;
import io.stowage.bench.systems.LocalCluster;
import io.stowage.bench.systems.StowageOverJdbc;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that all workloads share, and the run that they describe. */
final class Run {
  enum Target {
    STOWAGE,
    DUCKDB
  }

  enum Planner {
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
      description = "Untimed jobs first, from another seed. Default: as many as are timed.")
  @Nullable Integer warmup;

  @Option(names = "--system", paramLabel = "NAME", description = "stowage or duckdb.")
  Target system = Target.STOWAGE;

  @Option(
      names = "--planner",
      paramLabel = "NAME",
      description = "Stowage's planner: aware, blind or naive.")
  Planner planner = Planner.AWARE;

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

  @Option(names = "--workers", paramLabel = "N", description = "Workers of the local cluster.")
  int workers = 4;

  @Option(
      names = "--worker-cores",
      paramLabel = "N",
      description =
          "Cores of each; DuckDB gets those of all. Default: an equal share of this machine.")
  @Nullable Integer workerCores;

  @Option(names = "--worker-memory", paramLabel = "SIZE", description = "Memory of each, as 2g.")
  @Nullable String workerMemory;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      defaultValue = "${sys:stowage.launcher:-./stowage}",
      description = "The command that starts the local cluster.")
  Path launcher;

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

  /** Prints the report, and returns the exit code. */
  int measure(String name, Workload workload, int jobs)
      throws SQLException, IOException, InterruptedException {
    validate(jobs);
    Report report;
    try (Scratch scratch = Scratch.in(scratchParent);
        LocalCluster local =
            new LocalCluster(
                launcher, Objects.requireNonNullElse(dir, scratch.folder().resolve("cluster")));
        SystemUnderTest target = connect(local, scratch.folder())) {
      Night night =
          new Night(
              workload,
              target,
              concurrency,
              scratch.folder(),
              command.commandLine().getErr()::println);
      if (!noLoad) {
        night.load();
      }
      night.warmUp(Objects.requireNonNullElse(warmup, jobs), seed);
      String plannerName = system == Target.STOWAGE ? word(planner) : "-";
      report =
          Report.of(
              new Report.Setup(name, word(system), plannerName, scale, seed, concurrency),
              night.run(jobs, seed));
    }
    report.lines().forEach(command.commandLine().getOut()::println);
    if (json != null) {
      report.writeJson(json);
    }
    return report.total().right() == jobs ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private void validate(int jobs) {
    if (scale <= 0
        || jobs < 1
        || concurrency < 1
        || workers < 1
        || cores() < 1
        || (warmup != null && warmup < 0)) {
      throw new ParameterException(
          command.commandLine(),
          "The scale and all counts must be positive; only --warmup may be 0.");
    }
    if (noLoad && ((urls == null && dir == null) || system != Target.STOWAGE)) {
      throw new ParameterException(
          command.commandLine(),
          "--no-load needs a running Stowage cluster: name it with --url or --dir.");
    }
  }

  private SystemUnderTest connect(LocalCluster local, Path scratch)
      throws SQLException, IOException {
    return switch (system) {
      case STOWAGE -> new StowageOverJdbc(coordinators(local), word(planner));
      case DUCKDB -> new DuckDbOnParquet(scratch, workers * cores());
    };
  }

  private List<URI> coordinators(LocalCluster local) throws IOException {
    if (dir != null) {
      return local.urls();
    }
    if (urls != null) {
      return urls;
    }
    local.start(clusterOptions());
    return local.urls();
  }

  private List<String> clusterOptions() {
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
    return options;
  }

  private int cores() {
    return Objects.requireNonNullElse(
        workerCores, Math.max(1, Runtime.getRuntime().availableProcessors() / workers));
  }

  private static String word(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }
}
