package io.stowage.bench.faults;

import io.stowage.bench.faults.client.OverloadJobSubmitter;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.SubmittedJobHistory;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.inject.SupervisedNodeProcess;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench faults overload}: submits jobs at a multiple of the peak rate, and checks
 * throughput and memory.
 */
@Command(
    name = "overload",
    description =
        "Finds the peak rate, then sends jobs at a multiple of it. Throughput must stay within 20%% of the peak, and memory level.",
    showDefaultValues = true)
final class OverloadTestCommand implements Callable<Integer> {
  private static final double LEAST_SHARE_OF_PEAK = 0.8;

  /**
   * How much memory may grow from the middle of the overload to its end. An unbounded queue would
   * double in that time.
   */
  private static final double MOST_GROWTH = 1.25;

  /** Jobs in flight for each core, in the search for the peak. */
  private static final List<Integer> DEPTHS = List.of(1, 2, 4);

  @Spec CommandSpec command;
  @Mixin FaultTestOptions setting;
  @Mixin FaultTestClusterOptions shape;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description =
          "The length of the warm-up, and of the flood. Each try for the peak takes a third of it.")
  int seconds = 60;

  @Option(names = "--times", paramLabel = "X", description = "Arrivals, as a multiple of the peak.")
  double times = 10;

  private boolean withstood;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    FaultTestHistory history =
        FaultTestRun.run(
            setting,
            shape,
            "Overload",
            FaultHistoryEvent.AllowedFailures.REFUSALS,
            this::runScenario);
    int checked = CheckFaultHistoryCommand.report(history, setting.scratch, command);
    command
        .commandLine()
        .getOut()
        .println(withstood ? "It withstood the flood." : "It did not withstand the flood.");
    return withstood ? checked : ExitCode.SOFTWARE;
  }

  private void runScenario(FaultTestRun test) throws IOException, InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    Duration length = Duration.ofSeconds(seconds);
    int cores = shape.workers * shape.workerCores;
    try (OverloadJobSubmitter submitter =
        new OverloadJobSubmitter(test.clients(), setting.freight(), setting.seed)) {
      submitter.closedLoop(cores * DEPTHS.getLast(), length);
      double peak = 0;
      for (int depth : DEPTHS) {
        double rate =
            perHour(
                test,
                submitter.closedLoop(cores * depth, length.dividedBy(DEPTHS.size())),
                OverloadTestCommand::published);
        out.printf("%d jobs in flight: %,.0f jobs an hour%n", cores * depth, rate);
        peak = Math.max(peak, rate);
      }
      long before = residentBytes(test);
      FutureTask<Long> midway =
          new FutureTask<>(
              () -> {
                Thread.sleep(length.dividedBy(2));
                return residentBytes(test);
              });
      Thread.startVirtualThread(midway);
      TimeSpan flooded = submitter.openLoop(times * peak / 3600, length);
      long after = residentBytes(test);
      double arrived = perHour(test, flooded, job -> Optional.of(job.span().from()));
      double completed = perHour(test, flooded, OverloadTestCommand::published);
      out.printf(
          "%,.0f arrivals an hour, %.1f times the peak: %,.0f jobs an hour, %.0f%% of it%n",
          arrived, arrived / peak, completed, 100 * completed / peak);
      out.printf(
          "Resident memory of all nodes: %d MB before, %d MB midway, %d MB after%n",
          before >> 20, midway.get() >> 20, after >> 20);
      withstood =
          arrived >= LEAST_SHARE_OF_PEAK * times * peak
              && completed >= LEAST_SHARE_OF_PEAK * peak
              && after <= MOST_GROWTH * midway.get();
    } catch (ExecutionException e) {
      throw new IOException("a node's memory could not be read: " + e.getCause(), e);
    }
  }

  private static Optional<Long> published(SubmittedJobHistory job) {
    return job.confirmed() ? Optional.of(job.span().to()) : Optional.empty();
  }

  /** How many jobs an hour have their {@code instant}, if they have one, within the span. */
  private static double perHour(
      FaultTestRun test, TimeSpan span, Function<SubmittedJobHistory, Optional<Long>> instant)
      throws IOException {
    long count =
        FaultTestHistory.read(test.clients().recorder().folder()).jobs().stream()
            .flatMap(job -> instant.apply(job).stream())
            .filter(span::contains)
            .count();
    return count * 3_600_000.0 / span.millis();
  }

  private static long residentBytes(FaultTestRun test) throws IOException {
    long bytes = 0;
    for (SupervisedNodeProcess node : test.cluster().nodes()) {
      bytes += node.residentBytes();
    }
    return bytes;
  }
}
