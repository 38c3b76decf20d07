package io.stowage.bench.faults;

import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.inject.FaultEpisodeRunner;
import io.stowage.bench.faults.inject.FaultTargetRole;
import io.stowage.bench.faults.inject.InjectedFaultKind;
import io.stowage.bench.faults.inject.LinuxNamespaceSandbox;
import io.stowage.bench.faults.inject.RandomFaultSchedule;
import io.stowage.bench.faults.inject.SkewableProcessClock;
import io.stowage.bench.faults.inject.UpgradeDriver;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code ./stowage bench faults}. It exits with 0 only if the record keeps every promise. */
@Command(
    name = "faults",
    description =
        "Runs a night while nodes fail, and checks what its clients saw against the promises.",
    showDefaultValues = true,
    subcommands = {
      KillOneWorkerTestCommand.class,
      FailureDetectionTestCommand.class,
      OverloadTestCommand.class,
      RecordFaultHistoryCommand.class,
      CheckFaultHistoryCommand.class
    })
public final class FaultTestCommand implements Callable<Integer> {
  /**
   * The pause between episodes of faults. Jobs that run in it meet no fault, and must show two full
   * replicas.
   */
  private static final Duration CALM = Duration.ofSeconds(1);

  @Spec CommandSpec command;
  @Mixin FaultTestOptions setting;
  @Mixin FaultTestClusterOptions shape;

  @Option(names = "--jobs", paramLabel = "N", description = "The fewest jobs to send.")
  int jobs = 5_000;

  @Option(names = "--faults", paramLabel = "N", description = "The fewest faults to inject.")
  int faults = 200;

  @Option(names = "--at-once", paramLabel = "N", description = "The most faults that overlap.")
  int atOnce = 4;

  @Option(
      names = "--kinds",
      split = ",",
      paramLabel = "KIND",
      description = "Only these of: ${COMPLETION-CANDIDATES}. The last three come only when named.")
  @Nullable Set<InjectedFaultKind> kinds;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description = "Only these of: ${COMPLETION-CANDIDATES}.")
  @Nullable Set<FaultTargetRole> roles;

  @Option(
      names = "--analysts",
      paramLabel = "N",
      description = "Clients that each run a freight night.")
  int analysts = 3;

  // On, it adds the steps of an upgrade to the faults. It is off because it needs a build of an
  // earlier release. Turn it on before a release. See journal/one-release-at-a-time.md.
  @Option(
      names = "--upgrade-from",
      paramLabel = "FILE",
      description =
          "Start with the release of this launcher, and upgrade between the faults, killing all nodes while they migrate.")
  Optional<Path> upgradeFrom = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Set<InjectedFaultKind> chosen =
        kinds == null ? InjectedFaultKind.defaults() : EnumSet.copyOf(kinds);
    if (!LinuxNamespaceSandbox.inside()
        && chosen.stream().anyMatch(InjectedFaultKind::needsSandbox)) {
      if (LinuxNamespaceSandbox.isPossible()) {
        return LinuxNamespaceSandbox.rerun(command);
      }

      chosen.removeIf(InjectedFaultKind::needsSandbox);
      skip("Partitions and full disks need root, unshare, iproute2 and nftables.", chosen);
    }
    if (!SkewableProcessClock.isPossible() && chosen.remove(InjectedFaultKind.SKEWED_CLOCK)) {
      skip("Skewed clocks need libfaketime.", chosen);
    }
    Map<FaultTargetRole, Integer> victims = new EnumMap<>(shape.nodes());
    if (roles != null) {
      victims.keySet().retainAll(roles);
    }
    RandomFaultSchedule schedule = new RandomFaultSchedule(chosen, victims, atOnce, setting.seed);

    FaultTestHistory history =
        FaultTestRun.run(
            setting,
            shape,
            upgradeFrom.orElse(shape.launcher),
            "A night under faults",
            FaultHistoryEvent.AllowedFailures.DURING_FAULTS,
            test -> runScenario(test, schedule));
    return CheckFaultHistoryCommand.report(history, setting.scratch, command);
  }

  private void skip(String need, Set<InjectedFaultKind> left) throws IOException {
    if (Boolean.parseBoolean(System.getenv("CI")) || left.isEmpty()) {
      throw new IOException(need);
    }
    command.commandLine().getErr().println(need + " They are skipped.");
  }

  /**
   * Injects faults until enough faults and enough jobs have been recorded. An upgrade takes one
   * step before each episode.
   */
  private void runScenario(FaultTestRun test, RandomFaultSchedule schedule)
      throws IOException, InterruptedException {
    HistoryRecorder recorder = test.clients().recorder();
    FaultEpisodeRunner episodeRunner =
        new FaultEpisodeRunner(test.cluster(), test.auditor(), recorder);

    Optional<UpgradeDriver> upgrade =
        upgradeFrom.map(
            previous ->
                new UpgradeDriver(
                    test.cluster(),
                    test.auditor(),
                    recorder,
                    previous,
                    shape.launcher,
                    setting.seed));
    test.workload().startContention();
    test.workload().startNight(analysts, true);
    int injected = 0;
    while (test.workload().isRunning()) {
      boolean faultsAreDue = injected < faults || test.clients().jobsSent() < jobs;
      if (upgrade.isPresent() && !upgrade.get().isOver()) {
        report(test, "change   ", upgrade.get().advance());
      } else if (!faultsAreDue) {
        return;
      }
      Thread.sleep(CALM);
      if (faultsAreDue && faults > 0) {
        for (FaultHistoryEvent.Fault fault : episodeRunner.run(schedule.next())) {
          report(test, "fault %3d".formatted(++injected), fault);
        }
      }
    }
  }

  private void report(FaultTestRun test, String label, FaultHistoryEvent.Fault fault) {
    command
        .commandLine()
        .getErr()
        .printf(
            "%6d jobs, %s: %s of %s, over in %.1f s (%s)%n",
            test.clients().jobsSent(),
            label,
            fault.kind(),
            fault.victim(),
            fault.span().millis() / 1e3,
            fault.observed());
  }
}
