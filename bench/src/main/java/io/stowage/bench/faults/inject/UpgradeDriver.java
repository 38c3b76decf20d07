package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.faults.history.TimeSpan;
import io.stowage.bench.systems.SubprocessRunner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.Pattern;

/**
 * Takes a cluster whose clients keep sending jobs from the previous release to the next, as
 * docs/upgrades.md tells an operator to. It kills all nodes several times while they migrate.
 * Before and after that it starts single nodes with the wrong release, which must be refused.
 */
public final class UpgradeDriver {
  private static final int KILLS = 5;
  private static final int LONGEST_START_MS = 6000;
  private static final Duration TO_BE_REFUSED = Duration.ofSeconds(90);

  /** What the previous release logs. A member stops at its own folder, before it calls anybody. */
  private static final Pattern REFUSAL =
      Pattern.compile(
          "refusing the node at|MemberMetadata has fields that this release does not know");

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
  private final Random random;
  private final Deque<Step> steps = new ArrayDeque<>();

  /** The cluster must run the {@code previous} release. Each is named by its launcher. */
  public UpgradeDriver(
      FaultTestCluster testCluster,
      ClusterStateProbe auditor,
      HistoryRecorder recorder,
      Path previous,
      Path next,
      long seed) {
    this.testCluster = testCluster;
    this.auditor = auditor;
    this.recorder = recorder;
    this.previous = previous;
    this.next = next;
    random = new Random(seed);
    SupervisedNodeProcess first = testCluster.nodes(FaultTargetRole.CATALOG).getFirst();
    steps.add(new Step("early_node", List.of(first), () -> upgradeAlone(first)));
    steps.add(new Step("upgrade", testCluster.nodes(), this::upgradeAll));
    for (FaultTargetRole role : FaultTargetRole.values()) {
      SupervisedNodeProcess node = testCluster.nodes(role).getLast();
      steps.add(new Step("late_node", List.of(node), () -> startWithPrevious(node)));
    }
    steps.add(new Step("finalize", List.of(), this::finalizeUpgrade));
  }

  public boolean isOver() {
    return steps.isEmpty();
  }

  /** Takes the next step, waits until the cluster has recovered from it, and records it. */
  public FaultHistoryEvent.Fault advance() throws IOException, InterruptedException {
    Step step = steps.removeFirst();
    long from = TimeSpan.now();
    String observed = step.action().run();
    testCluster.awaitAllUp();
    testCluster.awaitRepair(auditor);
    var fault =
        new FaultHistoryEvent.Fault(
            TimeSpan.since(from),
            step.kind(),
            step.nodes().size() == 1 ? step.nodes().getFirst().name() : "all",
            step.nodes().stream()
                .filter(it -> it.role() == FaultTargetRole.WORKER)
                .map(SupervisedNodeProcess::name)
                .toList(),
            observed);
    recorder.add(fault);
    return fault;
  }

  private String upgradeAlone(SupervisedNodeProcess node) throws IOException, InterruptedException {
    node.terminate();
    boolean refused = outputOf("up", "--only", node.name()).contains("runs another release");
    testCluster.stopUnsupervised(node);
    node.start();
    return refused ? "refused, and told why" : "";
  }

  private String upgradeAll() throws IOException, InterruptedException {
    long before = auditor.clusterVersion();
    for (SupervisedNodeProcess node : testCluster.nodes()) {
      node.terminate();
    }
    // The members come last, so that the first kill may still find them migrating.
    for (SupervisedNodeProcess node : testCluster.nodes().reversed()) {
      testCluster.restartWith(node, next);
    }
    for (int kill = 0; kill < KILLS; kill++) {
      Thread.sleep(random.nextInt(1 + kill * LONGEST_START_MS / (KILLS - 1)));
      for (SupervisedNodeProcess node : testCluster.nodes()) {
        node.kill();
      }
      for (SupervisedNodeProcess node : testCluster.nodes()) {
        node.start();
      }
    }
    testCluster.awaitAllUp();
    long after = auditor.clusterVersion();
    return after > before ? "version %d became %d".formatted(before, after) : "";
  }

  private String startWithPrevious(SupervisedNodeProcess node)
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
        ConditionPoller.until(TO_BE_REFUSED, () -> REFUSAL.matcher(log(node)).find(logged));
    apart.ifPresent(process -> process.destroyForcibly().onExit().join());
    testCluster.stopUnsupervised(node);
    node.start();
    return refused ? "refused, and told why" : "";
  }

  private String finalizeUpgrade() throws IOException, InterruptedException {
    boolean wasPending = outputOf("upgrade").contains("--finalize");
    String after = outputOf("upgrade", "--finalize");
    return wasPending && after.matches("The cluster is at version \\d+\\.\\s*")
        ? "the backup was given up"
        : "";
  }

  private static String log(SupervisedNodeProcess node) throws IOException {
    return Files.readString(node.log(), StandardCharsets.ISO_8859_1);
  }

  private String outputOf(String... words) throws IOException {
    Process command =
        new ProcessBuilder(testCluster.commandOf(next, words)).redirectErrorStream(true).start();
    return new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
