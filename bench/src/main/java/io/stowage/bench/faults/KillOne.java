package io.stowage.bench.faults;

import io.stowage.bench.faults.history.Effect;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Span;
import io.stowage.bench.faults.inject.Node;
import io.stowage.bench.faults.inject.Role;
import io.stowage.bench.night.Figures;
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
final class KillOne implements Callable<Integer> {
  @Spec CommandSpec command;
  @Mixin Setting setting;
  @Mixin Shape shape;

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
    History history =
        Trial.run(setting, shape, "One machine killed", Event.Leeway.NONE, this::play);
    for (Event.Fault fault : history.all(Event.Fault.class)) {
      Span dead = fault.span();
      Figures.Spread without =
          report(history, "all well", new Span(dead.from() - dead.millis(), dead.from()));
      Figures.Spread with = report(history, "one dead", dead);
      command.commandLine().getOut().printf("p99 grew %.2fx%n", with.p99() / without.p99());
    }
    return Check.report(history, setting.scratch, command);
  }

  private void play(Trial trial) throws IOException, InterruptedException {
    Duration phase = Duration.ofSeconds(seconds);
    trial.traffic().startNight(analysts, false);
    Thread.sleep(phase.multipliedBy(2));
    Node victim =
        trial.rig().nodes(Role.WORKER).get(new Random(setting.seed).nextInt(shape.workers));
    long at = Span.now();
    String observed = victim.kill();
    Thread.sleep(phase);
    Span dead = Span.since(at);
    trial.traffic().close();
    trial
        .clients()
        .recorder()
        .add(new Event.Fault(dead, "kill", victim.name(), List.of(victim.name()), observed));
    victim.start();
  }

  /** A job that was running when the machine died counts as one with the fault. */
  private Figures.Spread report(History history, String phase, Span span) {
    double[] times =
        history.jobs().stream()
            .filter(job -> job.effect() instanceof Effect.Create && span.contains(job.span().to()))
            .mapToDouble(job -> (double) job.span().millis())
            .toArray();
    Figures.Spread spread = Figures.Spread.of(Arrays.stream(times));
    command
        .commandLine()
        .getOut()
        .printf(
            "%s: %d jobs, p50 %.0f ms, p99 %.0f ms, longest %.0f ms%n",
            phase, times.length, spread.p50(), spread.p99(), spread.max());
    return spread;
  }
}
