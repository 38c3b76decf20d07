package io.stowage.cli.command;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.cli.night.IcebergIdentityLookup;
import io.stowage.cli.night.JobFileParser;
import io.stowage.cli.night.JobGraphRunner;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import io.stowage.cli.night.NightPlan;
import io.stowage.cli.night.RerunRequest;
import io.stowage.cli.night.RetryingJobSubmitter;
import io.stowage.cli.night.ScriptJob;
import io.stowage.cli.night.ScriptParameters;
import io.stowage.cli.progress.ProgressLine;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stowage run}, which submits the jobs in some files in the order of their dependencies. */
@Command(
    name = "run",
    description = {
      "Submits a night of jobs, each as soon as the tables it reads are published.",
      "The result is that of running them in the order given, except that a job waits for a later file that creates or replaces a table it reads, unless that needs its output. A SET holds to the end of its file. What stands between BEGIN and COMMIT is one job."
    })
public final class RunJobFilesCommand extends CliSubcommand {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  @Mixin ConnectionOptions target;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "Files of statements.")
  List<Path> files;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Jobs at a time. Default: ${DEFAULT-VALUE}.")
  int concurrency = 8;

  @Option(
      names = "--night",
      paramLabel = "NAME",
      description =
          "Names the night. Run again under its name, it repeats only the jobs that failed or whose inputs have changed.")
  String name = "night-" + UUID.randomUUID();

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "Fills each $${NAME} in the files with the value, as it is.")
  Map<String, String> parameters = new HashMap<>();

  @Mixin NightOptions options;

  @Mixin ScriptText scriptText;

  @Mixin ProgressOption progressOption;

  private boolean hasPassedOverStaleJob;

  @Override
  public Integer call() throws IOException, SQLException {
    require(concurrency > 0, "The concurrency must be positive.");
    require(
        files.stream().map(RunJobFilesCommand::realPath).distinct().count() == files.size(),
        "A file is named twice.");
    require(isNamed() || options.forced.isEmpty(), "With --rerun, name the --night.");
    Map<Path, String> texts = new LinkedHashMap<>();
    for (Path file : files) {
      texts.put(file, scriptText.read(file));
    }
    List<NightOptions.BackfillDay> days = options.days();
    // A mistake in the files is reported without a cluster.
    List<ScriptJob> first = jobsIn(texts, days.stream().findFirst());
    if (days.isEmpty()) {
      return runNight(name, first, List.of()) && !hasPassedOverStaleJob
          ? OK
          : CommandLine.ExitCode.SOFTWARE;
    }
    List<String> nights = days.stream().map(day -> name + "@" + day.date()).toList();
    for (int at = 0; at < days.size(); at++) {
      NightOptions.BackfillDay day = days.get(at);
      if (!runNight(
          nights.get(at), jobsIn(texts, Optional.of(day)), nights.subList(at + 1, nights.size()))) {
        out()
            .printf(
                "The backfill has stopped at %s. To go on, run it again with --night %s%n",
                day.date(), name);
        return CommandLine.ExitCode.SOFTWARE;
      }
    }
    return hasPassedOverStaleJob ? CommandLine.ExitCode.SOFTWARE : OK;
  }

  private boolean isNamed() {
    return spec.commandLine().getParseResult().hasMatchedOption("--night");
  }

  private List<ScriptJob> jobsIn(Map<Path, String> texts, Optional<NightOptions.BackfillDay> day) {
    Map<String, String> values = new HashMap<>(parameters);
    day.ifPresent(
        it -> {
          String placeholder = "${" + it.parameter() + "}";
          require(
              texts.values().stream().anyMatch(text -> text.contains(placeholder)),
              "No file has " + placeholder + ", so every date would do the same.");
          values.put(it.parameter(), it.date());
        });
    List<ScriptJob> jobs = new ArrayList<>();
    texts.forEach(
        (file, text) ->
            jobs.addAll(
                JobFileParser.parse(
                    file.toString(),
                    realPath(file).toString(),
                    ScriptParameters.fill(file.toString(), text, values))));
    return jobs;
  }

  /** Returns whether all its jobs are done, or stale and passed over. */
  private boolean runNight(String night, List<ScriptJob> jobs, List<String> laterNights)
      throws IOException, SQLException {
    try (var submitter = new RetryingJobSubmitter(target.coordinators(), PATIENCE)) {
      options.applyTo(submitter);
      NightPlan plan =
          NightPlan.of(
              night,
              isNamed(),
              jobs,
              options.request(laterNights),
              new IcebergIdentityLookup(target.coordinators()),
              submitter);
      plan.turnedFiles().forEach(out()::println);
      if (options.dryRun) {
        plan.jobs().forEach(this::announce);
        out()
            .printf(
                "%d of %d jobs would run as %s%n",
                plan.jobs().stream().filter(NightPlan.PlannedNightJob::runs).count(),
                jobs.size(),
                night);
        return true;
      }
      out().printf("Running %d jobs as %s%n", jobs.size(), night);
      boolean isDone = carryOut(plan, submitter);
      if (isDone && plan.hasReruns() && !isSettled(night, jobs)) {
        out()
            .println(
                "Another run of this night came in between, so some jobs ran too early. Run it again, without --rerun.");
        return false;
      }
      return isDone;
    }
  }

  /** Another run may have used a job's key before this one had made the job's inputs anew. */
  private boolean isSettled(String night, List<ScriptJob> jobs) throws IOException, SQLException {
    try (var cluster = new RetryingJobSubmitter(target.coordinators(), PATIENCE)) {
      return NightPlan.of(
              night,
              true,
              jobs,
              new RerunRequest(options.order(), List.of(), false),
              new IcebergIdentityLookup(target.coordinators()),
              cluster)
          .isSettled();
    }
  }

  private boolean carryOut(NightPlan plan, RetryingJobSubmitter submitter) {
    plan.jobs().stream()
        .filter(job -> job.action() == NightPlan.JobAction.RERUN)
        .forEach(this::announce);
    List<JobEndState> endings = run(plan, submitter);
    summarize(HashMultiset.create(endings));
    hasPassedOverStaleJob |= plan.jobs().stream().anyMatch(NightPlan.PlannedNightJob::isPassedOver);
    return IntStream.range(0, endings.size())
        .allMatch(job -> endings.get(job).isDone() || plan.jobs().get(job).isPassedOver());
  }

  private void announce(NightPlan.PlannedNightJob job) {
    out()
        .printf(
            "%s %s: %s%n",
            job.action().name().toLowerCase(Locale.ROOT), job.step().job().title(), job.reason());
  }

  private void summarize(Multiset<JobEndState> endings) {
    int earlier = endings.count(JobEndState.DONE_EARLIER);
    if (earlier > 0) {
      out().printf("An earlier run has done %d of the jobs, which wrote nothing now%n", earlier);
    }
    out()
        .printf(
            "%d done, %d failed, %d skipped%n",
            endings.count(JobEndState.DONE) + earlier,
            endings.count(JobEndState.FAILED),
            endings.count(JobEndState.SKIPPED));
    if (endings.contains(JobEndState.STALE)) {
      out()
          .printf(
              "%d stale, which cannot run safely. To keep jobs whose inputs have changed as they are, add --ignore-changes%n",
              endings.count(JobEndState.STALE));
    }
    if (endings.contains(JobEndState.UNKNOWN)) {
      out()
          .printf(
              "%d unknown, which may be published yet. To find out, run again with --night %s%n",
              endings.count(JobEndState.UNKNOWN), name);
    }
  }

  /** A pipe has no real path, and a missing file is reported when it is read. */
  private static Path realPath(Path file) {
    try {
      return file.toRealPath();
    } catch (IOException _) {
      return file.toAbsolutePath().normalize();
    }
  }

  private List<JobEndState> run(NightPlan plan, RetryingJobSubmitter submitter) {
    List<NightPlan.PlannedNightJob> jobs = plan.jobs();
    AtomicInteger ended = new AtomicInteger();
    try (ProgressLine bar = progressOption.line(spec)) {
      IntConsumer show =
          count ->
              bar.show(
                  100 * count / Math.max(1, jobs.size()),
                  "%,d of %,d jobs have ended".formatted(count, jobs.size()));
      show.accept(0);
      return new JobGraphRunner(
              submitter,
              concurrency,
              isNamed(),
              line -> {
                bar.printAbove(out(), line);
                show.accept(ended.incrementAndGet());
              })
          .run(plan);
    }
  }
}
