package io.stowage.bench.faults;

import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Recorder;
import io.stowage.bench.faults.inject.Episodes;
import io.stowage.bench.faults.inject.FakeClock;
import io.stowage.bench.faults.inject.Kind;
import io.stowage.bench.faults.inject.Nemesis;
import io.stowage.bench.faults.inject.Role;
import io.stowage.bench.faults.inject.RollingUpgrade;
import io.stowage.bench.faults.inject.Sandbox;
import io.stowage.bench.reference.Scratch;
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
      KillOne.class,
      FailureDetectionCheck.class,
      Overload.class,
      Watch.class,
      Check.class
    })
public final class Faults implements Callable<Integer> {
  /**
   * The pause between episodes of faults. Jobs that run in it meet no fault, and must show two full
   * replicas.
   */
  private static final Duration CALM = Duration.ofSeconds(1);

  @Spec CommandSpec command;
  @Mixin Setting setting;
  @Mixin Shape shape;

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
      description = "Only these of: ${COMPLETION-CANDIDATES}.")
  @Nullable Set<Kind> kinds;

  @Option(
      names = "--roles",
      split = ",",
      paramLabel = "ROLE",
      description = "Only these of: ${COMPLETION-CANDIDATES}.")
  @Nullable Set<Role> roles;

  @Option(
      names = "--analysts",
      paramLabel = "N",
      description = "Clients that each run a freight night.")
  int analysts = 3;

  @Option(
      names = "--upgrade",
      description =
          "Between the faults, upgrade the nodes one by one, roll them back, upgrade them again and finalize. The previous release is this build, held back by one cluster version.")
  boolean upgrade;

  @Option(
      names = "--upgrade-from",
      paramLabel = "FILE",
      description = "As --upgrade, from the release that this launcher starts.")
  Optional<Path> upgradeFrom = Optional.empty();

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    Set<Kind> chosen = kinds == null ? EnumSet.allOf(Kind.class) : EnumSet.copyOf(kinds);
    if (!Sandbox.inside() && chosen.stream().anyMatch(Kind::needsSandbox)) {
      if (Sandbox.isPossible()) {
        return Sandbox.rerun(command);
      }

      chosen.removeIf(Kind::needsSandbox);
      skip("Partitions and full disks need root, unshare, iproute2 and nftables.", chosen);
    }
    if (!FakeClock.isPossible() && chosen.remove(Kind.SKEWED_CLOCK)) {
      skip("Skewed clocks need libfaketime.", chosen);
    }
    Map<Role, Integer> victims = new EnumMap<>(shape.nodes());
    if (roles != null) {
      victims.keySet().retainAll(roles);
    }
    Episodes episodes = new Episodes(chosen, victims, atOnce, setting.seed);
    try (Scratch scratch = Scratch.in(setting.scratch)) {
      Optional<Path> previous =
          upgrade && upgradeFrom.isEmpty()
              ? Optional.of(RollingUpgrade.heldBack(shape.launcher, scratch.folder()))
              : upgradeFrom;
      History history =
          Trial.run(
              setting,
              shape,
              previous.orElse(shape.launcher),
              "A night under faults",
              Event.Leeway.DURING_FAULTS,
              trial -> play(trial, episodes, previous));
      return Check.report(history, setting.scratch, command);
    }
  }

  private void skip(String need, Set<Kind> left) throws IOException {
    if (Boolean.parseBoolean(System.getenv("CI")) || left.isEmpty()) {
      throw new IOException(need);
    }
    command.commandLine().getErr().println(need + " They are skipped.");
  }

  /**
   * Injects faults until enough faults and enough jobs have been recorded. A rolling upgrade takes
   * one step before each episode, so that faults hit a cluster that runs two releases.
   */
  private void play(Trial trial, Episodes episodes, Optional<Path> previous)
      throws IOException, InterruptedException {
    Recorder recorder = trial.clients().recorder();
    Nemesis nemesis = new Nemesis(trial.rig(), trial.audit(), recorder);
    RollingUpgrade rollout =
        previous.isEmpty()
            ? null
            : new RollingUpgrade(
                trial.rig(), trial.audit(), recorder, previous.get(), shape.launcher);
    trial.traffic().startContention();
    trial.traffic().startNight(analysts, true);
    int struck = 0;
    while (trial.traffic().flows()) {
      boolean faultsAreDue = struck < faults || trial.clients().jobsSent() < jobs;
      if (rollout != null && !rollout.isOver()) {
        report(trial, "change   ", rollout.advance());
      } else if (!faultsAreDue) {
        return;
      }
      Thread.sleep(CALM);
      if (faultsAreDue && faults > 0) {
        for (Event.Fault fault : nemesis.play(episodes.next())) {
          report(trial, "fault %3d".formatted(++struck), fault);
        }
      }
    }
  }

  private void report(Trial trial, String label, Event.Fault fault) {
    command
        .commandLine()
        .getErr()
        .printf(
            "%6d jobs, %s: %s of %s, over in %.1f s (%s)%n",
            trial.clients().jobsSent(),
            label,
            fault.kind(),
            fault.victim(),
            fault.span().millis() / 1e3,
            fault.observed());
  }
}
