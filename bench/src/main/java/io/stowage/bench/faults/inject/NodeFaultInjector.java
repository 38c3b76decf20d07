package io.stowage.bench.faults.inject;

import com.google.common.collect.Lists;
import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.faults.inject.NetworkFaultInjector.Calls;
import io.stowage.bench.systems.ProcessStopper;
import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Injects each kind of fault, and removes it again. Each method returns evidence that its fault
 * took effect, or the empty string if it found none.
 */
final class NodeFaultInjector {
  private static final Duration TO_START = Duration.ofSeconds(3);
  private static final Duration TO_NOTICE = Duration.ofSeconds(90);

  /** A paused worker is given 20 s, and the verdict takes a moment more. */
  private static final Duration TO_BE_DECLARED_DEAD = Duration.ofSeconds(22);

  /** Most are ahead by more than the 24 hours for which a job key is kept. */
  private static final List<Integer> SKEW_HOURS = List.of(25, 25, 24 * 400, 1, -25);

  private static final String IO_ERROR = "58030";

  /** Congestion lasts up to 42 s, since jobs would simply wait out a short spell of it. */
  private static final int CONGESTION_FACTOR = 3;

  private final FaultTestCluster testCluster;
  private final ClusterStateProbe auditor;
  private final HistoryRecorder recorder;
  private final Optional<NetworkFaultInjector> network;

  /** Files that the night keeps reading and never drops: if one goes, it was found damaged. */
  private final Set<Path> inputFiles = new HashSet<>();

  /** The cluster must hold the night's inputs, and nothing else yet. */
  NodeFaultInjector(
      FaultTestCluster testCluster, ClusterStateProbe auditor, HistoryRecorder recorder)
      throws IOException {
    this.auditor = auditor;
    this.testCluster = testCluster;
    this.recorder = recorder;
    network =
        LinuxNamespaceSandbox.inside()
            ? Optional.of(new NetworkFaultInjector(testCluster.nodes()))
            : Optional.empty();
    for (SupervisedNodeProcess worker : testCluster.nodes(FaultTargetRole.WORKER)) {
      worker.disk().files().keySet().stream()
          .filter(file -> file.toString().endsWith(".parquet"))
          .forEach(inputFiles::add);
    }
  }

  String inject(PlannedFault fault, SupervisedNodeProcess victim)
      throws IOException, InterruptedException {
    Duration length = fault.length();
    Random random = new Random(fault.seed());
    List<SupervisedNodeProcess> it = List.of(victim);
    List<SupervisedNodeProcess> others = new ArrayList<>(testCluster.nodes());
    others.remove(victim);
    Collections.shuffle(others, random);

    return switch (fault.kind()) {
      case KILL -> startAfter(length, it, victim.kill());
      case RESTART -> startAfter(Duration.ZERO, it, victim.terminate());
      case PAUSE -> pause(victim, length);
      case LONG_PAUSE -> pause(victim, TO_BE_DECLARED_DEAD.plus(length));
      case SLOW -> slow(victim, length);
      case ROLLING_RESTART -> restartWorkersInTurn();
      case CUT_OFF -> cut(victim, length, new Calls(it, others), new Calls(others, it));
      case UNHEARD -> silence(victim, new Calls(it, others), length);
      case UNREACHABLE -> cut(victim, length, new Calls(others, it));
      case HALF_CUT -> cutFromHalf(victim, others, length);
      case SKEWED_CLOCK -> skew(victim, length, random);
      case SLOW_LINK -> congest(length.multipliedBy(CONGESTION_FACTOR));
      case PACKET_LOSS -> NetworkFaultInjector.loseOnePercent(length);
      case EMPTY_DISK -> startAfter(length, it, both(victim.kill(), empty(victim)));
      case OLD_DISK -> rollBack(victim, length);
      case FLIPPED_BYTES ->
          victim.role() == FaultTargetRole.WORKER
              ? flipInputs(victim, length, random)
              : flipLog(victim, random);
      case FULL_DISK -> victim.disk().keepFull(length);
      case WRITE_ERRORS -> failWrites(victim, length);
      case BLACKOUT -> startAfter(Duration.ZERO, testCluster.nodes(), killAll());
      case BLACKOUT_AND_EMPTY_DISK ->
          startAfter(Duration.ZERO, testCluster.nodes(), both(killAll(), empty(victim)));
    };
  }

  private static String startAfter(
      Duration length, List<SupervisedNodeProcess> nodes, String observed)
      throws IOException, InterruptedException {
    Thread.sleep(length);
    for (SupervisedNodeProcess node : nodes) {
      node.start();
    }
    return observed;
  }

  private static String slow(SupervisedNodeProcess victim, Duration length) throws IOException {
    ProcessStopper.slow(List.of(victim.pid()), (int) length.toSeconds());
    return victim.runs() ? "it was stopped ten times a second" : "";
  }

  private String restartWorkersInTurn() throws IOException, InterruptedException {
    List<SupervisedNodeProcess> workers = testCluster.nodes(FaultTargetRole.WORKER);
    boolean allEnded = true;
    for (SupervisedNodeProcess worker : workers) {
      allEnded &= !startAfter(Duration.ZERO, List.of(worker), worker.terminate()).isEmpty();
      testCluster.awaitAllUp();
    }
    return allEnded ? workers.size() + " processes ended in turn" : "";
  }

  private String pause(SupervisedNodeProcess victim, Duration length)
      throws IOException, InterruptedException {
    victim.pause();
    long from = TimeSpan.now();
    Thread.sleep(length);
    boolean paused = victim.isPaused();
    TimeSpan stopped = TimeSpan.since(from);
    victim.resume();
    recorder.add(new FaultHistoryEvent.Pause(stopped, victim.name()));
    return paused ? "the kernel had it stopped" : "";
  }

  /**
   * A node's first skew restarts it on a clock of its own, which is wrong from the start. Later
   * ones make that clock jump under the running process.
   */
  private String skew(SupervisedNodeProcess victim, Duration length, Random random)
      throws IOException, InterruptedException {
    Duration offset = Duration.ofHours(SKEW_HOURS.get(random.nextInt(SKEW_HOURS.size())));
    SkewableProcessClock clock = testCluster.clock(victim);
    clock.set(offset);
    String how = victim.hasFakeClock() ? "jumped by" : "started off by";
    if (!victim.hasFakeClock()) {
      victim.kill();
      victim.use(clock);
      victim.start();
    }
    Thread.sleep(length.plus(TO_START));
    boolean skewed = victim.hasFakeClock() && clock.measure().minus(offset).abs().toMinutes() == 0;
    clock.set(Duration.ZERO);
    return skewed ? "its clock %s %d hours".formatted(how, offset.toHours()) : "";
  }

  private String cut(
      SupervisedNodeProcess victim, Duration length, NetworkFaultInjector.DroppedTraffic... lost)
      throws IOException, InterruptedException {
    return network.orElseThrow().cut(victim, List.of(lost), length);
  }

  /**
   * Drops the calls that a node makes. A catalog leader must still be able to answer, because that
   * is when it could serve a stale read. A follower makes no calls, so its replies are dropped
   * instead.
   */
  private String silence(SupervisedNodeProcess victim, Calls calls, Duration length)
      throws IOException, InterruptedException {
    String observed = cut(victim, length, calls);
    return observed.isEmpty() && victim.role() == FaultTargetRole.CATALOG
        ? cut(victim, length, calls, new NetworkFaultInjector.Replies(victim))
        : observed;
  }

  /**
   * Cuts the node off from half of the others. A follower talks only to its leader, so the other
   * half is tried if no packet was dropped.
   */
  private String cutFromHalf(
      SupervisedNodeProcess victim, List<SupervisedNodeProcess> others, Duration length)
      throws IOException, InterruptedException {
    List<SupervisedNodeProcess> it = List.of(victim);
    for (List<SupervisedNodeProcess> half :
        Lists.partition(others, Math.ceilDiv(others.size(), 2))) {
      String observed = cut(victim, length, new Calls(it, half), new Calls(half, it));
      if (!observed.isEmpty()) {
        return observed;
      }
    }
    return "";
  }

  /**
   * Makes all of a node's file writes fail. A catalog member must then report that it is not up. A
   * coordinator writes only the input of a COPY, so a COPY must fail.
   */
  private String failWrites(SupervisedNodeProcess victim, Duration length)
      throws IOException, InterruptedException {
    int index = testCluster.nodes(victim.role()).indexOf(victim);
    victim.failWrites(true);
    Thread.sleep(length);
    String observed =
        switch (victim.role()) {
          case CATALOG ->
              ConditionPoller.until(TO_NOTICE, () -> !testCluster.isUp(victim))
                  ? "it said that it was not up"
                  : "";
          case COORDINATOR ->
              ConditionPoller.until(
                      TO_NOTICE, () -> auditor.attemptCopy(index).sqlState().equals(IO_ERROR))
                  ? "a COPY through it failed"
                  : "";
          case WORKER -> victim.writesFail() ? "the kernel allowed it no writes" : "";
        };
    victim.failWrites(false);
    if (victim.role() == FaultTargetRole.COORDINATOR
        && !ConditionPoller.until(TO_NOTICE, () -> auditor.attemptCopy(index).ok())) {
      recorder.recordProblem(victim.name() + " takes no COPY, though its disk has recovered");
    }
    return observed;
  }

  private static String congest(Duration length) throws IOException, InterruptedException {
    try (CongestedLink link = new CongestedLink()) {
      Thread.sleep(length);
      return link.observed();
    }
  }

  private static String empty(SupervisedNodeProcess victim) throws IOException {
    long before = victim.disk().bytes();
    victim.disk().empty();
    return before > 0 && victim.disk().bytes() == 0 ? before + " bytes erased" : "";
  }

  private String rollBack(SupervisedNodeProcess victim, Duration age)
      throws IOException, InterruptedException {
    FaultableDisk old = testCluster.spare(victim);
    victim.pause();
    ConditionPoller.until(TO_NOTICE, victim::isPaused);
    victim.disk().copyTo(old);
    victim.resume();
    Thread.sleep(age);
    ConditionPoller.until(TO_NOTICE, () -> victim.disk().filesUnlike(old) > 0);
    String killed = victim.kill();
    long changed = victim.disk().filesUnlike(old);
    old.copyTo(victim.disk());
    return startAfter(
        Duration.ZERO,
        List.of(victim),
        both(killed, changed > 0 ? changed + " files set back" : ""));
  }

  /**
   * Corrupts one byte of each input file while the worker runs. Files that it has not found damaged
   * by the end are restored. The cluster still counts them as replicas, so the next fault could
   * otherwise destroy the last good one.
   */
  private String flipInputs(SupervisedNodeProcess victim, Duration length, Random random)
      throws IOException, InterruptedException {
    List<FileByteCorruption> flips = flip(victim, inputFiles::contains, random);
    Thread.sleep(length);
    ConditionPoller.until(TO_NOTICE, () -> anyGone(flips));
    int found = 0;
    for (FileByteCorruption corruption : flips) {
      found += corruption.undo() ? 0 : 1;
    }
    return found > 0 ? "%d of %d damaged files discarded".formatted(found, flips.size()) : "";
  }

  /** Corrupts a catalog member's files. It reads them only when it starts, so it is restarted. */
  private String flipLog(SupervisedNodeProcess victim, Random random)
      throws IOException, InterruptedException {
    String killed = victim.kill();
    List<FileByteCorruption> flips = flip(victim, file -> file.getNameCount() > 1, random);
    victim.start();
    return both(
        killed,
        ConditionPoller.until(TO_NOTICE, () -> anyGone(flips))
            ? "damage to %d files found".formatted(flips.size())
            : "");
  }

  private static List<FileByteCorruption> flip(
      SupervisedNodeProcess victim, Predicate<Path> chosen, Random random) throws IOException {
    List<FileByteCorruption> flips = new ArrayList<>();
    for (Path file : victim.disk().files().keySet().stream().filter(chosen).toList()) {
      FileByteCorruption.somewhereIn(victim.disk().folder().resolve(file), random)
          .ifPresent(flips::add);
    }
    return flips;
  }

  private static boolean anyGone(List<FileByteCorruption> flips) throws IOException {
    for (FileByteCorruption corruption : flips) {
      if (!corruption.remains()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Kills all nodes with one command, so that none survives long enough to react to another's
   * death.
   */
  private String killAll() throws IOException, InterruptedException {
    List<SupervisedNodeProcess> running =
        testCluster.nodes().stream().filter(SupervisedNodeProcess::runs).toList();
    SubprocessRunner.run(
        "sh",
        "-c",
        running.stream()
            .map(node -> " " + node.pid())
            .collect(Collectors.joining("", "kill -KILL", "")));
    for (SupervisedNodeProcess node : running) {
      node.kill();
    }
    return running.equals(testCluster.nodes()) ? running.size() + " processes ended" : "";
  }

  private static String both(String first, String second) {
    return first.isEmpty() || second.isEmpty() ? "" : first + ", " + second;
  }
}
