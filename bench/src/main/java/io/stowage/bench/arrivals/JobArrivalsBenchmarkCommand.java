package io.stowage.bench.arrivals;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Stopwatch;
import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.runner.ParallelTableLoader;
import io.stowage.bench.systems.ConcurrentSteps;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.SimulatedUsers;
import io.stowage.bench.systems.StowageSystemUnderTest;
import io.stowage.bench.systems.ThirdCopyWaiter;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench arrivals}. It exits with 0 only if every job published the right answer.
 */
@Command(
    name = "arrivals",
    description = "Sends freight jobs to a running cluster on a timetable, as many users.",
    showDefaultValues = true)
public final class JobArrivalsBenchmarkCommand implements Callable<Integer> {
  private static final Duration BETWEEN_SAMPLES = Duration.ofSeconds(5);
  private static final Duration IDLE_SESSION = Duration.ofSeconds(30);

  /** All of the target's. A small set takes minutes beside the large one, and few cores. */
  private static final int SETS_LOADED_AT_ONCE = 34;

  private static final String OUTPUTS = "arrival";

  @Spec CommandSpec command;

  @Parameters(
      paramLabel = "FILE",
      description =
          "What `references` wrote. The checksums that DuckDB could not compute are added to it.")
  Path referencesFile;

  @Option(
      names = "--url",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The coordinators, with a login that may create users.")
  List<URI> urls;

  @Option(names = "--no-load", description = "The cluster has the tables already.")
  boolean noLoad;

  @Option(names = "--jobs", paramLabel = "N", description = "Jobs to send. Default: as in FILE.")
  @Nullable Integer jobs;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The time within which they arrive. Default: as in FILE.")
  @Nullable Integer seconds;

  @Option(
      names = "--users",
      paramLabel = "N",
      description = "Users to send them as. Default: as in FILE.")
  @Nullable Integer users;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description =
          "The most jobs that are sent and unfinished. With --seconds 0 this finds the cluster's own pace.")
  int atOnce = 9_000;

  @Option(names = "--planner", paramLabel = "NAME", description = "aware, blind or naive.")
  String planner = "aware";

  @Option(
      names = "--faults-from",
      paramLabel = "SECONDS",
      description =
          "When, after the first arrival, you begin to fail machines. The jobs that end later are reported apart.")
  @Nullable Double faultsFrom;

  @Option(names = "--json", paramLabel = "FILE", description = "Also write every job's times.")
  @Nullable Path json;

  @Option(
      names = "--verdicts",
      paramLabel = "FILE",
      description =
          "Where each job's verdict is written as it comes, as a line of JSON. Default: beside FILE, named for the night's start.")
  @Nullable Path verdictsFile;

  @Option(
      names = "--copies-wait",
      paramLabel = "SECONDS",
      description = "How long to wait for the third copy of a table.")
  int copiesWait = ThirdCopyWaiter.DEFAULT_TIMEOUT_SECONDS;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    ArrivalMix mix = ArrivalMix.read(referencesFile);
    int jobCount = requireNonNullElse(jobs, mix.jobs());
    int period = requireNonNullElse(seconds, mix.seconds());
    int userCount = requireNonNullElse(users, mix.users());
    if (jobCount < 1 || userCount < 1 || atOnce < 1 || period < 0) {
      throw new ParameterException(
          command.commandLine(), "All counts must be positive; only --seconds may be 0.");
    }
    try (var _ = new NoNaiveFallbackAssertion(urls);
        StowageSystemUnderTest admin = new StowageSystemUnderTest(urls, "aware");
        SimulatedUsers simulatedUsers = SimulatedUsers.create(admin, urls, userCount, planner)) {
      ThirdCopyWaiter copies =
          new ThirdCopyWaiter(admin, Duration.ofSeconds(copiesWait), this::progress);
      if (!noLoad) {
        load(mix, admin);
      }
      mix = withAllAnswers(mix);
      copies.await();
      long start = Instant.now().getEpochSecond();
      List<ArrivalTimetable.Arrival> timetable =
          ArrivalTimetable.of(mix, outputPrefix(start), jobCount, period, userCount);
      JobArrivalsBenchmarkReport report = night(start, timetable, copies, simulatedUsers);
      report.lines().forEach(command.commandLine().getOut()::println);
      if (json != null) {
        new ObjectMapper().writeValue(json.toFile(), report);
      }
      return report.count(Verdict.RIGHT) == jobCount && report.outputsNeverCopied() == 0 ? 0 : 1;
    }
  }

  private void load(ArrivalMix mix, StowageSystemUnderTest admin)
      throws IOException, InterruptedException {
    Stopwatch clock = Stopwatch.createStarted();
    // The largest sets come last in a mix, and take the longest.
    ConcurrentSteps.forEach(
        mix.sets().reversed(),
        SETS_LOADED_AT_ONCE,
        set -> {
          admin.submit("CREATE SCHEMA IF NOT EXISTS " + set.schema());
          ParallelTableLoader.loadAll(
              set.tables(), table -> admin.load(table.inSchema(set.schema())));
          SimulatedUsers.share(admin, set.schema());
          progress("Loaded %s after %d s".formatted(set.schema(), clock.elapsed().toSeconds()));
        });
  }

  /** Has another planner answer where DuckDB could not, and keeps that for later nights. */
  private ArrivalMix withAllAnswers(ArrivalMix known)
      throws IOException, InterruptedException, SQLException {
    ArrivalMix mix = known;
    try (StowageSystemUnderTest other =
        new StowageSystemUnderTest(urls, planner.equals("blind") ? "aware" : "blind")) {
      for (FreightTableSet set : known.distinctSets()) {
        if (set.checksums().isEmpty() || set.reference().equals(planner)) {
          Stopwatch clock = Stopwatch.createStarted();
          mix = mix.with(ReferenceAnswers.byPlanner(set, other));
          mix.write(referencesFile);
          progress(
              "The planner %s answered for %s in %d s"
                  .formatted(other.planner(), set.schema(), clock.elapsed().toSeconds()));
        }
      }
    }
    return mix;
  }

  private JobArrivalsBenchmarkReport night(
      long start,
      List<ArrivalTimetable.Arrival> timetable,
      ThirdCopyWaiter copies,
      SimulatedUsers simulatedUsers)
      throws IOException, InterruptedException, SQLException {
    StowageSystemUnderTest admin = copies.cluster();
    Path file =
        requireNonNullElse(
            verdictsFile, referencesFile.resolveSibling("verdicts-" + start + ".jsonl"));
    progress("Sending %d jobs. Their verdicts go to %s".formatted(timetable.size(), file));
    try (VerdictLog verdicts = new VerdictLog(file, this::progress);
        ThirdCopyWatcher watcher = new ThirdCopyWatcher(copies)) {
      OpenLoopJobSubmitter submitter =
          new OpenLoopJobSubmitter(timetable, simulatedUsers, atOnce, watcher, verdicts::add);
      List<ClusterHealthSample> samples = new ArrayList<>();
      try (ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor()) {
        every(watch, BETWEEN_SAMPLES, () -> samples.add(sampleHealth(submitter, admin, verdicts)));
        every(watch, BETWEEN_SAMPLES, () -> simulatedUsers.disconnectIdle(IDLE_SESSION));
        submitter.run();
      }
      long workers = samples.stream().mapToLong(ClusterHealthSample::workersUp).min().orElse(0);
      return new JobArrivalsBenchmarkReport(
          start,
          verdicts.outcomes(),
          requireNonNullElse(faultsFrom, Double.POSITIVE_INFINITY),
          submitter.lastCopySecond(),
          submitter.outputsNeverCopied(),
          JobArrivalsBenchmarkReport.totals(admin, outputPrefix(start), workers),
          JobArrivalCost.read(admin, outputPrefix(start)),
          samples);
    }
  }

  private interface Chore {
    void run() throws SQLException;
  }

  private void every(ScheduledExecutorService watch, Duration interval, Chore chore) {
    Runnable tolerant =
        () -> {
          try {
            chore.run();
          } catch (SQLException e) {
            progress("The cluster did not answer: " + e.getMessage());
          }
        };
    var _ = watch.scheduleWithFixedDelay(tolerant, 0, interval.toSeconds(), TimeUnit.SECONDS);
  }

  private ClusterHealthSample sampleHealth(
      OpenLoopJobSubmitter submitter, StowageSystemUnderTest admin, VerdictLog verdicts)
      throws SQLException {
    ClusterHealthSample health =
        ClusterHealthSample.sample(submitter.now(), submitter.unfinishedJobs(), admin, OUTPUTS);
    Map<Verdict, Long> counts =
        verdicts.outcomes().stream()
            .collect(groupingBy(JobArrivalOutcome::verdict, TreeMap::new, counting()));
    progress(counts + "; " + health);
    return health;
  }

  private static String outputPrefix(long startEpochSecond) {
    return OUTPUTS + startEpochSecond + "_";
  }

  private void progress(String line) {
    command.commandLine().getErr().println(line);
  }
}
