package io.stowage.cli.command;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.cli.night.EarlierReleases;
import io.stowage.cli.night.JobFile;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import io.stowage.cli.night.NightFiles;
import io.stowage.cli.night.NightRun;
import io.stowage.cli.night.RetryingJobSubmitter;
import io.stowage.cli.progress.ProgressLine;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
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

  private Predicate<String> hasRunWithoutRecord = _ -> false;

  @Override
  public Integer call() throws IOException, SQLException {
    require(concurrency > 0, "The concurrency must be positive.");
    require(
        files.stream().map(JobFile::realPathOf).distinct().count() == files.size(),
        "A file is named twice.");
    require(isNamed() || options.forced.isEmpty(), "With --rerun, name the --night.");
    Map<Path, String> texts = new LinkedHashMap<>();
    for (Path file : files) {
      texts.put(file, scriptText.read(file));
    }
    List<NightOptions.BackfillDay> days = options.days();
    // A mistake in the files is reported without a cluster.
    NightFiles first = jobsIn(texts, days.stream().findFirst());
    try (var submitter = new RetryingJobSubmitter(target.coordinators(), PATIENCE)) {
      options.applyTo(submitter);
      if (isNamed()) {
        hasRunWithoutRecord = new EarlierReleases(submitter)::haveRun;
      }
      if (!days.isEmpty()) {
        return backfill(texts, days, submitter);
      }
      return runNight(name, first, submitter) ? OK : CommandLine.ExitCode.SOFTWARE;
    }
  }

  private int backfill(
      Map<Path, String> texts,
      List<NightOptions.BackfillDay> days,
      RetryingJobSubmitter submitter) {

    for (NightOptions.BackfillDay day : days) {
      if (!runNight(name + "@" + day.date(), jobsIn(texts, Optional.of(day)), submitter)) {
        out()
            .printf(
                "The backfill has stopped at %s. To go on, run it again with --night %s%n",
                day.date(), name);
        return CommandLine.ExitCode.SOFTWARE;
      }
    }
    return OK;
  }

  private Set<String> backfilledNights() {
    return options.days().stream().map(day -> name + "@" + day.date()).collect(Collectors.toSet());
  }

  private boolean isNamed() {
    return spec.commandLine().getParseResult().hasMatchedOption("--night");
  }

  private NightFiles jobsIn(Map<Path, String> texts, Optional<NightOptions.BackfillDay> day) {
    Map<String, String> values = new HashMap<>(parameters);
    day.ifPresent(
        it -> {
          String placeholder = "${" + it.parameter() + "}";
          require(
              texts.values().stream().anyMatch(text -> text.contains(placeholder)),
              "No file has " + placeholder + ", so every date would do the same.");
          values.put(it.parameter(), it.date());
        });
    Function<Map.Entry<Path, String>, JobFile> parse =
        file -> JobFile.of(file.getKey(), file.getValue(), values);
    return new NightFiles(
        texts.entrySet().stream()
            .gather(Gatherers.mapConcurrent(Runtime.getRuntime().availableProcessors(), parse))
            .toList(),
        options.absentJobs());
  }

  /** Returns whether all its jobs are done. */
  private boolean runNight(String night, NightFiles jobs, RetryingJobSubmitter submitter) {
    List<JobEndState> endings;
    try (ProgressLine bar = progressOption.line(spec)) {
      var run =
          new NightRun(
              night,
              jobs,
              options.request().among(backfilledNights()),
              concurrency,
              submitter,
              hasRunWithoutRecord,
              outputAbove(bar));
      if (options.dryRun) {
        run.rehearse();
        return true;
      }
      endings = run.run();
    }
    summarize(HashMultiset.create(endings));
    return endings.stream().allMatch(JobEndState::isDone);
  }

  private NightRun.NightOutput outputAbove(ProgressLine bar) {
    return new NightRun.NightOutput() {
      @Override
      public void say(String line) {
        bar.printAbove(out(), line);
      }

      @Override
      public void ended(String line, int count, int total) {
        say(line);
        bar.show(100 * count / total, "%,d of %,d jobs have ended".formatted(count, total));
      }
    };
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
      out().printf("%d stale, which cannot run safely%n", endings.count(JobEndState.STALE));
    }
    if (endings.contains(JobEndState.UNKNOWN)) {
      out()
          .printf(
              "%d unknown, which may be published yet. To find out, run again with --night %s%n",
              endings.count(JobEndState.UNKNOWN), name);
    }
  }
}
