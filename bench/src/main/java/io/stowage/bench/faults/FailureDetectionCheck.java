package io.stowage.bench.faults;

import io.stowage.bench.faults.client.Audit;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.History;
import io.stowage.bench.faults.history.Span;
import io.stowage.bench.faults.inject.CongestedLink;
import io.stowage.bench.faults.inject.Network;
import io.stowage.bench.faults.inject.Node;
import io.stowage.bench.faults.inject.Role;
import io.stowage.bench.faults.inject.Sandbox;
import io.stowage.bench.faults.inject.Waiting;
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
final class FailureDetectionCheck implements Callable<Integer> {
  /** The system allows six seconds of silence. The rest is for asking over the congested link. */
  private static final Duration TO_DECLARE_DEAD = Duration.ofSeconds(15);

  /** For a small job to notice the cut, run its tasks again elsewhere and publish. */
  private static final Duration TO_WORK_AROUND = Duration.ofSeconds(30);

  private static final String SOURCE_LAYOUT = "PARTITIONED BY HASH (a) PARTITIONS 32";
  private static final String SOURCE_ROWS =
      "SELECT i AS a, 7 * i AS b FROM generate_series(1, 2000) AS g(i)";

  /** The span covers all the times that the job was sent. */
  private record Job(String key, Span span) {}

  @Spec CommandSpec command;
  @Mixin Setting setting;
  @Mixin Shape shape;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    if (!Sandbox.inside()) {
      return Sandbox.rerun(command);
    }
    History history =
        Trial.run(setting, shape, "Faults on a congested link", Event.Leeway.NONE, this::play);
    return Check.report(history, setting.scratch, command);
  }

  private void play(Trial trial) throws IOException, InterruptedException {
    List<Node> workers = new ArrayList<>(trial.rig().nodes(Role.WORKER));
    Collections.shuffle(workers, new Random(setting.seed));
    Node victim = workers.getLast();
    Network network = new Network(trial.rig().nodes());
    trial.traffic().create("source", SOURCE_LAYOUT, SOURCE_ROWS);
    Map<String, Long> before = trial.audit().workerIncarnations();

    long from = Span.now();
    try (CongestedLink link = new CongestedLink()) {
      say("Without a fault, the job took", repartition(trial, "uncut").span());
      cutOneWay(trial, network, workers.get(0), workers.get(1));
      trial.audit().requireStillAlive(before);
      dieSilently(trial, network, victim);
      before.remove(victim.name());
      trial.audit().requireStillAlive(before);
      record(
          trial, new Event.Fault(Span.since(from), "slow_link", "all", List.of(), link.observed()));
    }
    victim.start();
  }

  private void cutOneWay(Trial trial, Network network, Node caller, Node called)
      throws IOException, InterruptedException {
    try (Network.Filter cut =
        network.drop(caller, List.of(new Network.Calls(List.of(caller), List.of(called))))) {
      Job job = repartition(trial, "cut");
      say("With a one-way cut, it took", job.span());
      requireWithin(trial, TO_WORK_AROUND, job.span(), "a job across a one-way cut");
      String observed = trial.audit().retriesOf(job.key()) > 0 ? cut.observed() : "";
      record(trial, new Event.Fault(job.span(), "one_way_cut", caller.name(), List.of(), observed));
    }
  }

  /** A killed process closes its sockets. A dead machine does not, so its last packets are lost. */
  private void dieSilently(Trial trial, Network network, Node victim)
      throws IOException, InterruptedException {
    Audit audit = trial.audit();
    try (Network.Filter _ = network.drop(victim, List.of(new Network.Everything(victim)))) {
      long from = Span.now();
      String observed = victim.kill();
      Waiting.until(TO_DECLARE_DEAD, () -> !audit.workerIncarnations().containsKey(victim.name()));
      Span noticed = Span.since(from);
      say("A silent death was noticed after", noticed);
      requireWithin(trial, TO_DECLARE_DEAD, noticed, "noticing a silent death");
      say("Without that worker, the job took", repartition(trial, "dead").span());
      record(
          trial,
          new Event.Fault(
              Span.since(from), "kill", victim.name(), List.of(victim.name()), observed));
    }
  }

  /** A job in which every worker has rows for every other. */
  private static Job repartition(Trial trial, String table)
      throws IOException, InterruptedException {
    long from = Span.now();
    Event.Write last =
        trial
            .traffic()
            .create(table, "PARTITIONED BY HASH (b) PARTITIONS 32", "SELECT * FROM source");
    return new Job(last.key(), Span.since(from));
  }

  private static void requireWithin(Trial trial, Duration limit, Span span, String what) {
    if (span.millis() > limit.toMillis()) {
      trial.clients().recorder().mishap("%s took over %d s".formatted(what, limit.toSeconds()));
    }
  }

  private static void record(Trial trial, Event.Fault fault) throws IOException {
    trial.clients().recorder().add(fault);
  }

  private void say(String what, Span span) {
    command.commandLine().getOut().printf("%s %.1f s%n", what, span.millis() / 1e3);
  }
}
