package io.stowage.bench.multinight;

import com.google.common.collect.Lists;
import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.reference.TemporaryFolder;
import io.stowage.bench.runner.ParallelTableLoader;
import io.stowage.bench.systems.CpuTimeByRoleMeter;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.TemporaryClusterOptions;
import io.stowage.bench.tpch.TpchWorkload;
import io.stowage.bench.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code ./stowage bench nights}. It exits with 0 only if every job published the right answer. */
@Command(
    name = "nights",
    description =
        "Measures the bytes, sorted rows and processor time of whole nights, including the system's background jobs. Every output's checksum is compared with DuckDB's.",
    showDefaultValues = true)
public final class MultiNightBenchmarkCommand implements Callable<Integer> {
  private static final int AD_HOC_JOBS_PER_ROUND = 40;
  private static final int ROUNDS_PER_PROGRESS_LINE = 10;
  private static final int PROBLEMS_SHOWN = 10;

  enum WorkloadName {
    FREIGHT,
    TPCH
  }

  @Spec CommandSpec command;
  @Mixin TemporaryClusterOptions clusterOptions;

  @Option(names = "--workload", paramLabel = "NAME", description = "freight or tpch.")
  WorkloadName workloadName = WorkloadName.FREIGHT;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description =
          "recurring: two nights. changing: the templates change halfway. unrepeated: no job repeats. growing: a night after daily loads. merging: a night before and after daily MERGEs. daily: the 40 freight jobs under fixed names after each day's changes, with incremental on and off, which are compared with each other.")
  WorkloadChangeScenario scenario = WorkloadChangeScenario.RECURRING;

  @Option(
      names = "--jobs",
      paramLabel = "N",
      description = "Jobs in a night, rounded up to whole rounds.")
  int jobs = 9_000;

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "Days, in the scenarios growing, merging and daily.")
  int days = 90;

  @Option(
      names = "--window",
      paramLabel = "DAYS",
      description = "How far the jobs of the scenario daily look back. 0 is the whole year.")
  int window;

  @Option(
      names = "--corrected-days",
      paramLabel = "DAYS",
      description = "How far back its updates and deletions reach.")
  int correctedDays = 14;

  @Option(names = "--scale", paramLabel = "X", description = "Size of the tables.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Decides the rows and the jobs.")
  long seed = 1;

  @Option(
      names = "--distinct-rounds",
      paramLabel = "N",
      description = "After this many rounds, the jobs' parameters repeat.")
  int distinctRounds = 25;

  @Option(names = "--concurrency", paramLabel = "N", description = "Jobs at a time.")
  int concurrency = 8;

  @Option(names = "--workers", paramLabel = "N", description = "Workers of the temporary cluster.")
  int workers = 8;

  @Option(names = "--worker-cores", paramLabel = "N", description = "Cores of each.")
  int workerCores = 2;

  @Option(names = "--worker-memory", paramLabel = "SIZE", description = "Memory of each.")
  String workerMemory = "2g";

  @Option(
      names = "--layout-budget",
      paramLabel = "PERCENT",
      description = "Passed to `up`. 0 turns automatic second layouts off.")
  Optional<Integer> layoutBudget = Optional.empty();

  @Option(
      names = "--dir",
      paramLabel = "FOLDER",
      description = "A running local cluster without tables, instead of a temporary one.")
  Optional<Path> dir = Optional.empty();

  @Option(
      names = "--references",
      paramLabel = "FILE",
      description = "Keeps DuckDB's checksums, so that later runs need not compute them again.")
  Optional<Path> referencesFile = Optional.empty();

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
  Optional<Path> json = Optional.empty();

  @Option(
      names = "--baseline",
      paramLabel = "FILE",
      description =
          "The JSON of an earlier run with the same options. Figures are also given as shares of its, per job. It may have fewer --jobs: best a multiple of the jobs in the distinct rounds.")
  Optional<Path> baselineFile = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (scale <= 0 || IntStream.of(jobs, days, distinctRounds, concurrency).anyMatch(n -> n < 1)) {
      throw new ParameterException(
          command.commandLine(), "The scale and all counts must be positive.");
    }
    Optional<MultiNightReport> baseline = readBaseline();
    try (TemporaryFolder scratch = clusterOptions.scratch();
        LocalClusterController cluster = openCluster(scratch);
        var _ = new NoNaiveFallbackAssertion(cluster.urls());
        StowageSystemUnderTest stowage = new StowageSystemUnderTest(cluster.urls(), "aware");
        ReferenceTablesByDay reference = new ReferenceTablesByDay(workload(), scratch.folder())) {
      load(stowage);
      CpuTimeByRoleMeter cpu = new CpuTimeByRoleMeter(cluster.nodes());
      if (scenario == WorkloadChangeScenario.DAILY
          && workload() instanceof FreightWorkload freight) {
        var comparison =
            new PatchedNightsComparison(
                freight,
                stowage,
                () -> cpu.millis("worker") / 1e3,
                concurrency,
                command.commandLine().getOut());
        return comparison.run(days, window, correctedDays) ? ExitCode.OK : ExitCode.SOFTWARE;
      }
      BenchmarkRoundSchedule schedule = schedule(stowage);
      ReferenceChecksumCache checksums = computeChecksums(schedule, reference);
      MultiNightRunner runner =
          new MultiNightRunner(stowage, checksums, () -> cpu.millis("worker") / 1e3, concurrency);
      DailyMerges merges = new DailyMerges(workload(), stowage);
      List<BenchmarkRoundResult> results = new ArrayList<>();
      int daysMissing = schedule.rounds().getFirst().daysMissing();
      for (BenchmarkRoundSchedule.Round round : schedule.rounds()) {
        while (daysMissing > round.daysMissing()) {
          appendDay(--daysMissing, reference, stowage);
        }
        if (round.followsMerges()) {
          progress(merges.runNextDay());
        }
        results.add(runner.run(round.jobs(), schedule.endsPeriod(results.size())));
        showProgress(results, schedule.rounds().size());
      }
      return report(schedule, results, baseline);
    }
  }

  private Workload workload() {
    return switch (workloadName) {
      case FREIGHT -> new FreightWorkload(scale, seed);
      case TPCH -> new TpchWorkload(scale);
    };
  }

  private String data() {
    return "%s scale=%s seed=%d".formatted(workloadName, scale, seed).toLowerCase(Locale.ROOT);
  }

  private String setup() {
    return "%s scenario=%s distinct_rounds=%d%s"
        .formatted(
            data(),
            scenario,
            distinctRounds,
            EnumSet.of(WorkloadChangeScenario.GROWING, WorkloadChangeScenario.MERGING)
                    .contains(scenario)
                ? " days=" + days
                : "")
        .toLowerCase(Locale.ROOT);
  }

  private Optional<MultiNightReport> readBaseline() throws IOException {
    if (baselineFile.isEmpty()) {
      return Optional.empty();
    }
    MultiNightReport baseline = MultiNightReport.read(baselineFile.get());
    if (!baseline.setup().equals(setup())) {
      throw new ParameterException(
          command.commandLine(),
          "The baseline ran other jobs (%s). Repeat its options.".formatted(baseline.setup()));
    }
    return Optional.of(baseline);
  }

  private LocalClusterController openCluster(TemporaryFolder scratch) throws IOException {
    if (dir.isPresent()) {
      return clusterOptions.runningCluster(dir.get());
    }
    List<String> options =
        Lists.newArrayList(
            "--port=0",
            "--workers=" + workers,
            "--worker-cores=" + workerCores,
            "--worker-memory=" + workerMemory);
    layoutBudget.ifPresent(percent -> options.add("--layout-budget=" + percent));
    LocalClusterController cluster = clusterOptions.cluster(scratch);
    cluster.start(options);
    return cluster;
  }

  private void load(StowageSystemUnderTest stowage)
      throws SQLException, IOException, InterruptedException {
    if (stowage.number("SELECT count(*) FROM system.tables") > 0) {
      throw new IOException("the cluster has tables already; start a new one");
    }
    progress("Loading the tables");
    Map<String, String> ages =
        scenario == WorkloadChangeScenario.GROWING ? workload().rowAges() : Map.of();
    ParallelTableLoader.loadAll(
        workload().tables(),
        table -> {
          stowage.load(table);
          if (ages.containsKey(table.name())) {
            stowage.submit(
                "CREATE OR REPLACE TABLE %1$s %2$s AS SELECT * FROM %1$s WHERE %3$s >= %4$d"
                    .formatted(table.name(), table.layout(), ages.get(table.name()), days));
          }
        });
  }

  private BenchmarkRoundSchedule schedule(StowageSystemUnderTest stowage) throws SQLException {
    RecurringJobSource source = new RecurringJobSource(workload(), seed, distinctRounds);
    return switch (scenario) {
      case RECURRING -> BenchmarkRoundSchedule.recurring(source, jobs);
      case CHANGING -> BenchmarkRoundSchedule.changing(source, jobs);
      case UNREPEATED ->
          BenchmarkRoundSchedule.unrepeated(
              new AdHocJobGenerator(AdHocJobGenerator.largeTables(stowage), seed).jobs(jobs),
              AD_HOC_JOBS_PER_ROUND);
      case MERGING -> BenchmarkRoundSchedule.merging(source, jobs, days);
      case GROWING -> BenchmarkRoundSchedule.growing(source, jobs, days);
      case DAILY ->
          throw new ParameterException(
              command.commandLine(), "The scenario daily needs the workload freight.");
    };
  }

  private ReferenceChecksumCache computeChecksums(
      BenchmarkRoundSchedule schedule, ReferenceTablesByDay reference)
      throws SQLException, IOException, InterruptedException {
    progress("Computing the right answers' checksums on DuckDB");
    ReferenceChecksumCache checksums = new ReferenceChecksumCache(data());
    if (referencesFile.filter(Files::exists).isPresent()) {
      checksums.read(referencesFile.get());
    }
    for (BenchmarkRoundSchedule.Round round : schedule.rounds()) {
      checksums.prepare(round, reference);
    }
    if (referencesFile.isPresent()) {
      checksums.write(referencesFile.get());
    }
    return checksums;
  }

  private void appendDay(int age, ReferenceTablesByDay reference, StowageSystemUnderTest stowage)
      throws SQLException, IOException, InterruptedException {
    for (String table : new TreeSet<>(workload().rowAges().keySet())) {
      stowage.append(table, reference.exportDay(table, age));
    }
  }

  private void showProgress(List<BenchmarkRoundResult> results, int rounds) {
    if (results.size() <= ROUNDS_PER_PROGRESS_LINE
        || results.size() % ROUNDS_PER_PROGRESS_LINE == 0) {
      BenchmarkPeriodCosts last = BenchmarkPeriodCosts.of("", List.of(results.getLast()));
      progress(
          String.format(
              Locale.ROOT,
              "Round %d of %d: exchanges %.1f MB, background %.1f MB, CPU %.1f s, %d second layouts",
              results.size(),
              rounds,
              last.exchangeBytes() / 1e6,
              last.backgroundBytes() / 1e6,
              last.workerCpuSeconds(),
              last.storage().layouts()));
    }
  }

  private int report(
      BenchmarkRoundSchedule schedule,
      List<BenchmarkRoundResult> results,
      Optional<MultiNightReport> baseline)
      throws IOException {
    MultiNightReport report =
        new MultiNightReport(
            setup(),
            schedule.periods().stream()
                .map(
                    period ->
                        BenchmarkPeriodCosts.of(
                            period.name(), results.subList(period.from(), period.to())))
                .toList());
    List<String> problems = results.stream().flatMap(round -> round.problems().stream()).toList();
    PrintWriter out = command.commandLine().getOut();
    problems.stream().limit(PROBLEMS_SHOWN).forEach(out::println);
    report.lines(baseline).forEach(out::println);
    if (json.isPresent()) {
      report.write(json.get());
    }
    return problems.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void progress(String line) {
    command.commandLine().getErr().println(line);
  }
}
