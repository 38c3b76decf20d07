package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.history.RecordedReply;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.systems.SubprocessRunner;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Takes a running cluster from the previous release to the next, one node at a time and as
 * docs/upgrades.md tells an operator to. It upgrades every node, rolls every node back, upgrades
 * them again and finalizes. Last, it starts a node of each role with the previous release, which
 * must be refused.
 */
public final class RollingUpgradeDriver {
  /** A statement that needs the newest cluster version. */
  private static final String NEWEST_STATEMENT = "REVOKE CREATE ON DATABASE stowage FROM PUBLIC";

  private static final String NOT_FINALIZED = "0A000";
  private static final String REFUSAL = "start it with a newer release";
  private static final Pattern UNKNOWN_SNAPSHOT =
      Pattern.compile(
          "has stopped, and has left its folder as it is: cannot load the catalog .* a ImagePart has fields that this release does not know");
  private static final Duration TO_BE_REFUSED = Duration.ofSeconds(90);

  private interface Action {
    /** Returns evidence that the step took effect, or the empty string. */
    String run() throws IOException, InterruptedException;
  }

  private record Step(String kind, List<SupervisedNodeProcess> nodes, Action action) {}

  private final FaultTestCluster testCluster;
  private final ClusterStateProbe auditor;
  private final HistoryRecorder recorder;
  private final Path previous;
  private final Path next;
  private final Deque<Step> steps = new ArrayDeque<>();
  private final long firstVersion;

  /** The cluster must run the {@code previous} release. Each is named by its launcher. */
  public RollingUpgradeDriver(
      FaultTestCluster testCluster,
      ClusterStateProbe auditor,
      HistoryRecorder recorder,
      Path previous,
      Path next)
      throws IOException, InterruptedException {
    this.testCluster = testCluster;
    this.auditor = auditor;
    this.recorder = recorder;
    this.previous = previous;
    this.next = next;
    firstVersion = auditor.clusterVersion();
    List<SupervisedNodeProcess> order =
        Stream.of(FaultTargetRole.CATALOG, FaultTargetRole.WORKER, FaultTargetRole.COORDINATOR)
            .flatMap(role -> testCluster.nodes(role).stream())
            .toList();
    order.forEach(node -> add("upgrade", node, () -> replace(node, next)));
    order.reversed().forEach(node -> add("rollback", node, () -> replace(node, previous)));
    order.forEach(node -> add("upgrade", node, () -> replace(node, next)));
    if (firstVersion < SoftwareRelease.CURRENT.newestVersion()) {
      steps.add(new Step("finalize", List.of(), this::finalizeUpgrade));
      for (FaultTargetRole role : FaultTargetRole.values()) {
        SupervisedNodeProcess node = testCluster.nodes(role).getLast();
        add("late_rollback", node, () -> rollBackTooLate(node));
      }
    }
  }

  /**
   * A launcher for a stand-in of the previous release: the same program, held back by one version.
   * Its nodes announce that version, and treat all that the newest added as unknown.
   */
  public static Path heldBack(Path launcher, Path folder) throws IOException {
    Path script = folder.resolve("stowage-held-back");
    Files.writeString(
        script,
        """
        #!/bin/sh
        STOWAGE_JAVA_OPTIONS="$STOWAGE_JAVA_OPTIONS -Dstowage.version.newest=%d" exec '%s' "$@"
        """
            .formatted(SoftwareRelease.CURRENT.newestVersion() - 1, launcher.toAbsolutePath()));
    return Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
  }

  public boolean isOver() {
    return steps.isEmpty();
  }

  /** Takes the next step, waits until the cluster has recovered from it, and records it. */
  public FaultHistoryEvent.Fault advance() throws IOException, InterruptedException {
    Step step = steps.removeFirst();
    long from = TimeSpan.now();
    String observed = step.action().run();
    testCluster.awaitRepair(auditor);
    var fault =
        new FaultHistoryEvent.Fault(
            TimeSpan.since(from),
            step.kind(),
            step.nodes().isEmpty() ? "all" : step.nodes().getFirst().name(),
            step.nodes().stream()
                .filter(it -> it.role() == FaultTargetRole.WORKER)
                .map(SupervisedNodeProcess::name)
                .toList(),
            observed);
    recorder.add(fault);
    return fault;
  }

  private void add(String kind, SupervisedNodeProcess node, Action action) {
    steps.add(new Step(kind, List.of(node), action));
  }

  private String replace(SupervisedNodeProcess node, Path launcher)
      throws IOException, InterruptedException {
    String before = auditor.releaseOf(node.name());
    testCluster.restartWith(node, launcher);
    testCluster.awaitAllUp();
    String after = auditor.releaseOf(node.name());
    if (firstVersion < SoftwareRelease.CURRENT.newestVersion()) {
      requireGateClosed();
    }
    return before.equals(after) ? "" : before + " became " + after;
  }

  /**
   * Checks that features of the new version are refused until the upgrade is finalized. If the
   * statement got into the log, every member of the previous release would stop.
   */
  private void requireGateClosed() throws IOException, InterruptedException {
    for (int coordinator = 0;
        coordinator < testCluster.nodes(FaultTargetRole.COORDINATOR).size();
        coordinator++) {
      if (auditor.attempt(coordinator, NEWEST_STATEMENT).ok()) {
        recorder.recordProblem("a statement of the next version was run before it was finalized");
      }
    }
    if (auditor.nodesBehind() == 1 && succeeds(next, "upgrade", "--finalize")) {
      recorder.recordProblem("the upgrade was finalized while a node ran the previous release");
    }
  }

  private String finalizeUpgrade() throws IOException, InterruptedException {
    RecordedReply before = auditor.attempt(0, NEWEST_STATEMENT);
    boolean raised = succeeds(next, "upgrade", "--finalize");
    RecordedReply after = auditor.attempt(0, NEWEST_STATEMENT);
    return before.sqlState().equals(NOT_FINALIZED) && raised && after.ok()
        ? "version %d became %d, and a refused statement now runs"
            .formatted(firstVersion, auditor.clusterVersion())
        : "";
  }

  private String rollBackTooLate(SupervisedNodeProcess node)
      throws IOException, InterruptedException {
    node.terminate();
    int logged = log(node).length();
    Optional<Process> apart = Optional.empty();
    if (node.role() == FaultTargetRole.COORDINATOR) {
      apart = Optional.of(testCluster.startOnAnotherSqlPort(node, previous));
    } else {
      SubprocessRunner.run(testCluster.commandOf(previous, "up", "--only", node.name()));
    }
    boolean refused =
        ConditionPoller.until(TO_BE_REFUSED, () -> showsRefusal(log(node).substring(logged)));
    apart.ifPresent(process -> process.destroyForcibly().onExit().join());
    testCluster.stopUnsupervised(node);
    node.start();
    testCluster.awaitAllUp();
    return refused ? "refused, and told why" : "";
  }

  /** A member whose snapshot is of the new version stops before it has read the version in it. */
  static boolean showsRefusal(String log) {
    return log.contains(REFUSAL) || UNKNOWN_SNAPSHOT.matcher(log).find();
  }

  private static String log(SupervisedNodeProcess node) throws IOException {
    return Files.readString(node.log(), StandardCharsets.ISO_8859_1);
  }

  private boolean succeeds(Path launcher, String... words)
      throws IOException, InterruptedException {
    return new ProcessBuilder(testCluster.commandOf(launcher, words))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor()
        == 0;
  }
}
