package io.stowage.bench.arrivals;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stowage.bench.runner.BenchmarkJobOutcome.Verdict;
import io.stowage.bench.runner.ParallelTableLoader;
import io.stowage.bench.systems.NoNaiveFallbackAssertion;
import io.stowage.bench.systems.StowageSystemUnderTest;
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
  private static final String OUTPUTS = "arrival";

  @Spec CommandSpec command;

  @Parameters(paramLabel = "FILE", description = "What `references` wrote.")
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

  @Option(names = "--jobs", paramLabel = "N", description = "Jobs to send.")
  int jobs = 9_000;

  @Option(names = "--seconds", paramLabel = "N", description = "The time within which they arrive.")
  int seconds = 3_600;

  @Option(names = "--users", paramLabel = "N", description = "Users to send them as.")
  int users = 300;

  @Option(
      names = "--at-once",
      paramLabel = "N",
      description =
          "The most jobs that are sent and unfinished. With --seconds 0 this finds the cluster's own pace.")
  int atOnce = 9_000;

  @Option(names = "--planner", paramLabel = "NAME", description = "aware, blind or naive.")
  String planner = "aware";

  @Option(names = "--json", paramLabel = "FILE", description = "Also write every job's times.")
  @Nullable Path json;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    ReferenceChecksums references = ReferenceChecksums.read(referencesFile);
    try (var _ = new NoNaiveFallbackAssertion(urls);
        StowageSystemUnderTest admin = new StowageSystemUnderTest(urls, "aware");
        SimulatedUsers simulatedUsers = SimulatedUsers.create(admin, urls, users, planner)) {
      if (!noLoad) {
        ParallelTableLoader.loadAll(references.tables(), admin::load);
      }
      JobArrivalsBenchmarkReport report = night(references, admin, simulatedUsers);
      report.lines().forEach(command.commandLine().getOut()::println);
      if (json != null) {
        new ObjectMapper().writeValue(json.toFile(), report);
      }
      return report.count(Verdict.RIGHT) == jobs ? 0 : 1;
    }
  }

  private JobArrivalsBenchmarkReport night(
      ReferenceChecksums references, StowageSystemUnderTest admin, SimulatedUsers simulatedUsers)
      throws InterruptedException, SQLException {
    long start = Instant.now().getEpochSecond();
    String prefix = OUTPUTS + start + "_";
    OpenLoopJobSubmitter submitter =
        new OpenLoopJobSubmitter(
            references, references.jobs(prefix, jobs), simulatedUsers.users(), atOnce);
    List<ClusterHealthSample> samples = new ArrayList<>();
    try (ScheduledExecutorService watch = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          watch.scheduleWithFixedDelay(
              () -> sampleHealth(submitter, admin, samples),
              0,
              BETWEEN_SAMPLES.toSeconds(),
              TimeUnit.SECONDS);
      submitter.run(Duration.ofSeconds(seconds));
    }
    long workers = samples.stream().mapToLong(ClusterHealthSample::workersUp).min().orElse(0);
    return new JobArrivalsBenchmarkReport(
        start,
        submitter.outcomes(),
        JobArrivalsBenchmarkReport.totals(admin, prefix, workers),
        samples);
  }

  private void sampleHealth(
      OpenLoopJobSubmitter submitter,
      StowageSystemUnderTest admin,
      List<ClusterHealthSample> samples) {
    try {
      ClusterHealthSample health = ClusterHealthSample.sample(submitter.now(), admin, OUTPUTS);
      samples.add(health);
      List<JobArrivalOutcome> over = submitter.outcomes();
      Map<Verdict, Long> verdicts =
          over.stream().collect(groupingBy(JobArrivalOutcome::verdict, TreeMap::new, counting()));
      command.commandLine().getErr().printf("%s; %s%n", verdicts, health);
    } catch (SQLException e) {
      command.commandLine().getErr().println("The cluster's health is unknown: " + e.getMessage());
    }
  }
}
