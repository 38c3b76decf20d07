package io.stowage.cli.command;

import io.stowage.cli.night.JobDependencyGraph;
import io.stowage.cli.night.JobGraphRunner;
import io.stowage.cli.night.RetryingJobSubmitter;
import io.stowage.cli.night.ScriptJob;
import io.stowage.cli.night.ScriptParameters;
import io.stowage.cli.progress.ProgressLine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
      "The result is that of running them in the order given, except that a job waits for later ones that create or replace a table it reads, unless they need its output. A SET holds to the end of its file. Each statement is published by itself, also between BEGIN and COMMIT."
    })
public final class RunJobFilesCommand extends CliSubcommand {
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

  @Mixin ProgressOption progressOption;

  @Override
  public Integer call() throws IOException, SQLException {
    require(concurrency > 0, "The concurrency must be positive.");
    require(Set.copyOf(files).size() == files.size(), "A file is named twice.");
    List<ScriptJob> jobs = new ArrayList<>();
    for (Path file : files) {
      jobs.addAll(
          ScriptJob.allIn(
              file.toString(),
              ScriptParameters.fill(file.toString(), Files.readString(file), parameters)));
    }
    try (RetryingJobSubmitter submitter = new RetryingJobSubmitter(target.coordinators())) {
      out().printf("Running %d jobs as %s%n", jobs.size(), name);
      List<JobGraphRunner.JobEndState> endings = run(jobs, submitter);
      int done = Collections.frequency(endings, JobGraphRunner.JobEndState.DONE);
      out()
          .printf(
              "%d done, %d failed, %d skipped%n",
              done,
              Collections.frequency(endings, JobGraphRunner.JobEndState.FAILED),
              Collections.frequency(endings, JobGraphRunner.JobEndState.SKIPPED));
      return done == jobs.size() ? OK : CommandLine.ExitCode.SOFTWARE;
    }
  }

  private List<JobGraphRunner.JobEndState> run(
      List<ScriptJob> jobs, RetryingJobSubmitter submitter) {
    AtomicInteger ended = new AtomicInteger();
    try (ProgressLine bar = progressOption.line(spec)) {
      IntConsumer show =
          count ->
              bar.show(
                  100 * count / Math.max(1, jobs.size()),
                  "%,d of %,d jobs have ended".formatted(count, jobs.size()));
      show.accept(0);
      return new JobGraphRunner(
              name,
              submitter,
              concurrency,
              line -> {
                bar.printAbove(out(), line);
                show.accept(ended.incrementAndGet());
              })
          .run(JobDependencyGraph.of(jobs, submitter.storedViews()));
    }
  }
}
