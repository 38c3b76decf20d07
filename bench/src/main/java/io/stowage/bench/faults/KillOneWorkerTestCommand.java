package io.stowage.bench.faults;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.history.WriteEffect;
import io.stowage.bench.faults.inject.FaultTargetRole;
import io.stowage.bench.faults.inject.SupervisedNodeProcess;
import io.stowage.bench.runner.BenchmarkJobStatistics;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench faults kill-one}: kills one worker at peak load, and compares the jobs'
 * times before and after.
 */
@Command(
    name = "kill-one",
    description =
        "Kills one machine at peak load. No job may fail. Reports the jobs' times with and without it.",
    showDefaultValues = true)
final class KillOneWorkerTestCommand implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin FaultTestOptions setting;
  @Mixin FaultTestClusterOptions shape;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of each phase: warming up, all well, and one machine dead.")
  int seconds = 60;

  @Option(
      names = "--analysts",
      paramLabel = "N",
      description = "Clients that each run a freight night.")
  int analysts = 12;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    FaultTestHistory history =
        FaultTestRun.run(
            setting,
            shape,
            "One machine killed",
            FaultHistoryEvent.AllowedFailures.NONE,
            this::runScenario);
    for (FaultHistoryEvent.Fault fault : history.all(FaultHistoryEvent.Fault.class)) {
      TimeSpan dead = fault.span();
      BenchmarkJobStatistics.Percentiles without =
          report(history, "all well", new TimeSpan(dead.from() - dead.millis(), dead.from()));
      BenchmarkJobStatistics.Percentiles with = report(history, "one dead", dead);
      command.commandLine().getOut().printf("p99 grew %.2fx%n", with.p99() / without.p99());
    }
    return CheckFaultHistoryCommand.report(history, setting.scratch, command);
  }

  private void runScenario(FaultTestRun test) throws IOException, InterruptedException {
    Duration phase = Duration.ofSeconds(seconds);
    test.workload().startNight(analysts, false);
    Thread.sleep(phase.multipliedBy(2));
    SupervisedNodeProcess victim =
        test.cluster()
            .nodes(FaultTargetRole.WORKER)
            .get(new Random(setting.seed).nextInt(shape.workers));
    long at = TimeSpan.now();
    String observed = victim.kill();
    Thread.sleep(phase);
    TimeSpan dead = TimeSpan.since(at);
    test.workload().close();
    test.clients()
        .recorder()
        .add(
            new FaultHistoryEvent.Fault(
                dead, "kill", victim.name(), List.of(victim.name()), observed));
    victim.start();
  }

  /** A job that was running when the machine died counts as one with the fault. */
  private BenchmarkJobStatistics.Percentiles report(
      FaultTestHistory history, String phase, TimeSpan span) {
    double[] times =
        history.jobs().stream()
            .filter(
                job -> job.effect() instanceof WriteEffect.Create && span.contains(job.span().to()))
            .mapToDouble(job -> (double) job.span().millis())
            .toArray();
    BenchmarkJobStatistics.Percentiles percentiles =
        BenchmarkJobStatistics.Percentiles.of(Arrays.stream(times));
    command
        .commandLine()
        .getOut()
        .printf(
            "%s: %d jobs, p50 %.0f ms, p99 %.0f ms, longest %.0f ms%n",
            phase, times.length, percentiles.p50(), percentiles.p99(), percentiles.max());
    return percentiles;
  }
}
