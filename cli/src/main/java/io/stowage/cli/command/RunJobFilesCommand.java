package io.stowage.cli.command;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.cli.night.IcebergIdentityLookup;
import io.stowage.cli.night.JobDependencyGraph;
import io.stowage.cli.night.JobDependencyGraph.JobWithDependencies;
import io.stowage.cli.night.JobFileParser;
import io.stowage.cli.night.JobGraphRunner;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import io.stowage.cli.night.NightHistory;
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
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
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
          "Names the job keys. Run again under its name within a day, a night repeats no job that has ended.")
  String name = "night-" + UUID.randomUUID();

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "Fills each $${NAME} in the files with the value, as it is.")
  Map<String, String> parameters = new HashMap<>();

  @Mixin ScriptText scriptText;

  @Mixin ProgressOption progressOption;

  @Override
  public Integer call() throws IOException, SQLException {
    require(concurrency > 0, "The concurrency must be positive.");
    require(
        files.stream().map(RunJobFilesCommand::realPath).distinct().count() == files.size(),
        "A file is named twice.");
    List<ScriptJob> jobs = new ArrayList<>();
    for (Path file : files) {
      String text = ScriptParameters.fill(file.toString(), scriptText.read(file), parameters);
      jobs.addAll(JobFileParser.parse(file.toString(), realPath(file).toString(), text));
    }
    try (var submitter = new RetryingJobSubmitter(target.coordinators(), PATIENCE)) {
      boolean mayBeResumed = spec.commandLine().getParseResult().hasMatchedOption("--night");
      var history =
          new NightHistory(name, jobs, mayBeResumed ? submitter.statesOf(name) : Map.of());
      List<JobWithDependencies> steps =
          JobDependencyGraph.of(
              jobs,
              submitter.clusterNames(),
              new IcebergIdentityLookup(target.coordinators()),
              history);
      out().printf("Running %d jobs as %s%n", jobs.size(), name);
      Multiset<JobEndState> endings = HashMultiset.create(run(steps, history, submitter));
      out()
          .printf(
              "%d done, %d failed, %d skipped%n",
              endings.count(JobEndState.DONE),
              endings.count(JobEndState.FAILED),
              endings.count(JobEndState.SKIPPED));
      if (endings.contains(JobEndState.UNKNOWN)) {
        out()
            .printf(
                "%d unknown, which may be published yet. To find out, run again with --night %s%n",
                endings.count(JobEndState.UNKNOWN), name);
      }
      return endings.count(JobEndState.DONE) == jobs.size() ? OK : CommandLine.ExitCode.SOFTWARE;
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

  private List<JobEndState> run(
      List<JobWithDependencies> jobs, NightHistory history, RetryingJobSubmitter submitter) {
    AtomicInteger ended = new AtomicInteger();
    try (ProgressLine bar = progressOption.line(spec)) {
      IntConsumer show =
          count ->
              bar.show(
                  100 * count / Math.max(1, jobs.size()),
                  "%,d of %,d jobs have ended".formatted(count, jobs.size()));
      show.accept(0);
      return new JobGraphRunner(
              history,
              submitter,
              concurrency,
              line -> {
                bar.printAbove(out(), line);
                show.accept(ended.incrementAndGet());
              })
          .run(jobs);
    }
  }
}
