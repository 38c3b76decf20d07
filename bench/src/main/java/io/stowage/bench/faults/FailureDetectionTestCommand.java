package io.stowage.bench.faults;

import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.FaultTestHistory;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.inject.ConditionPoller;
import io.stowage.bench.faults.inject.CongestedLink;
import io.stowage.bench.faults.inject.FaultTargetRole;
import io.stowage.bench.faults.inject.LinuxNamespaceSandbox;
import io.stowage.bench.faults.inject.NetworkFaultInjector;
import io.stowage.bench.faults.inject.SupervisedNodeProcess;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * {@code ./stowage bench faults detection}. A system could survive congestion by never suspecting
 * anyone. This shows that it still does: on a congested link, a one-way cut and a silent death are
 * each noticed within seconds, no job fails, and no other worker is declared dead.
 */
@Command(
    name = "detection",
    description =
        "On a congested link, cuts one worker off from another in one direction, and then lets one die silently. Both must be noticed within seconds.",
    showDefaultValues = true)
final class FailureDetectionTestCommand implements Callable<Integer> {
  /** The system allows six seconds of silence. The rest is for asking over the congested link. */
  private static final Duration TO_DECLARE_DEAD = Duration.ofSeconds(15);

  /** For a small job to notice the cut, run its tasks again elsewhere and publish. */
  private static final Duration TO_WORK_AROUND = Duration.ofSeconds(30);

  private static final String SOURCE_LAYOUT = "PARTITIONED BY HASH (a) PARTITIONS 32";
  private static final String SOURCE_ROWS =
      "SELECT i AS a, 7 * i AS b FROM generate_series(1, 2000) AS g(i)";

  /** The span covers all the times that the job was sent. */
  private record TimedJob(String key, TimeSpan span) {}

  @Spec CommandSpec command;
  @Mixin FaultTestOptions setting;
  @Mixin FaultTestClusterOptions shape;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (!LinuxNamespaceSandbox.inside()) {
      // Otherwise a job of so few rows would seldom use the link that is cut.
      return LinuxNamespaceSandbox.rerun(command, "-Dstowage.spreadJobs=true");
    }
    FaultTestHistory history =
        FaultTestRun.run(
            setting,
            shape,
            "Faults on a congested link",
            FaultHistoryEvent.AllowedFailures.NONE,
            this::runScenario);
    return CheckFaultHistoryCommand.report(history, setting.scratch, command);
  }

  private void runScenario(FaultTestRun test) throws IOException, InterruptedException {
    List<SupervisedNodeProcess> workers =
        new ArrayList<>(test.cluster().nodes(FaultTargetRole.WORKER));
    Collections.shuffle(workers, new Random(setting.seed));
    SupervisedNodeProcess victim = workers.getLast();
    NetworkFaultInjector network = new NetworkFaultInjector(test.cluster().nodes());
    test.workload().create("source", SOURCE_LAYOUT, SOURCE_ROWS);
    Map<String, Long> before = test.auditor().workerIncarnations();

    long from = TimeSpan.now();
    try (CongestedLink link = new CongestedLink()) {
      say("Without a fault, the job took", repartition(test, "uncut").span());
      cutOneWay(test, network, workers.get(0), workers.get(1));
      test.auditor().requireStillAlive(before);
      dieSilently(test, network, victim);
      before.remove(victim.name());
      test.auditor().requireStillAlive(before);
      record(
          test,
          new FaultHistoryEvent.Fault(
              TimeSpan.since(from), "slow_link", "all", List.of(), link.observed()));
    }
    victim.start();
  }

  private void cutOneWay(
      FaultTestRun test,
      NetworkFaultInjector network,
      SupervisedNodeProcess caller,
      SupervisedNodeProcess called)
      throws IOException, InterruptedException {
    try (NetworkFaultInjector.PacketFilter cut =
        network.drop(
            caller, List.of(new NetworkFaultInjector.Calls(List.of(caller), List.of(called))))) {
      TimedJob job = repartition(test, "cut");
      say("With a one-way cut, it took", job.span());
      requireWithin(test, TO_WORK_AROUND, job.span(), "a job across a one-way cut");
      String observed = test.auditor().retriesOf(job.key()) > 0 ? cut.observed() : "";
      record(
          test,
          new FaultHistoryEvent.Fault(
              job.span(), "one_way_cut", caller.name(), List.of(), observed));
    }
  }

  /** A killed process closes its sockets. A dead machine does not, so its last packets are lost. */
  private void dieSilently(
      FaultTestRun test, NetworkFaultInjector network, SupervisedNodeProcess victim)
      throws IOException, InterruptedException {
    ClusterStateProbe auditor = test.auditor();
    try (NetworkFaultInjector.PacketFilter _ =
        network.drop(victim, List.of(new NetworkFaultInjector.Everything(victim)))) {
      long from = TimeSpan.now();
      String observed = victim.kill();
      ConditionPoller.until(
          TO_DECLARE_DEAD, () -> !auditor.workerIncarnations().containsKey(victim.name()));
      TimeSpan noticed = TimeSpan.since(from);
      say("A silent death was noticed after", noticed);
      requireWithin(test, TO_DECLARE_DEAD, noticed, "noticing a silent death");
      say("Without that worker, the job took", repartition(test, "dead").span());
      record(
          test,
          new FaultHistoryEvent.Fault(
              TimeSpan.since(from), "kill", victim.name(), List.of(victim.name()), observed));
    }
  }

  /** A job in which every worker has rows for every other. */
  private static TimedJob repartition(FaultTestRun test, String table)
      throws IOException, InterruptedException {
    long from = TimeSpan.now();
    FaultHistoryEvent.Write last =
        test.workload()
            .create(table, "PARTITIONED BY HASH (b) PARTITIONS 32", "SELECT * FROM source");
    return new TimedJob(last.key(), TimeSpan.since(from));
  }

  private static void requireWithin(FaultTestRun test, Duration limit, TimeSpan span, String what) {
    if (span.millis() > limit.toMillis()) {
      test.clients()
          .recorder()
          .recordProblem("%s took over %d s".formatted(what, limit.toSeconds()));
    }
  }

  private static void record(FaultTestRun test, FaultHistoryEvent.Fault fault) throws IOException {
    test.clients().recorder().add(fault);
  }

  private void say(String what, TimeSpan span) {
    command.commandLine().getOut().printf("%s %.1f s%n", what, span.millis() / 1e3);
  }
}
