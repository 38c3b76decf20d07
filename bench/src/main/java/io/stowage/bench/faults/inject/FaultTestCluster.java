package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.client.ClusterStateProbe;
import io.stowage.bench.faults.history.FaultHistoryEvent;
import io.stowage.bench.faults.history.HistoryRecorder;
import io.stowage.bench.systems.LocalClusterController;
import io.stowage.bench.systems.SubprocessRunner;
import io.stowage.protocol.rpc.FreePortAllocator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;

/** A cluster on this machine whose node processes the fault test controls one by one. */
public final class FaultTestCluster implements AutoCloseable {
  private static final int FIRST_GROUP = 61_000;
  private static final Duration TO_RECOVER = Duration.ofMinutes(3);
  private static final Duration TO_COLLECT_GARBAGE = Duration.ofMinutes(3);

  private final LocalClusterController cluster;
  private final Path folder;
  private final HistoryRecorder recorder;
  private final Path spareFolder;
  private final List<SupervisedNodeProcess> nodes = new ArrayList<>();
  private final List<FaultableDisk> mounted = new ArrayList<>();

  /** The cluster's files go under {@code scratch}, and in the end its logs go to the record. */
  public FaultTestCluster(Path launcher, Path scratch, HistoryRecorder recorder) {
    folder = scratch.resolve("cluster");
    cluster = new LocalClusterController(launcher, folder);
    spareFolder = scratch.resolve("spare");
    this.recorder = recorder;
  }

  /** Starts the nodes with the options of {@code stowage up}, and returns the coordinators. */
  public List<URI> start(List<String> options) throws IOException, InterruptedException {
    cluster.start(options);
    for (LocalClusterController.Node node : cluster.nodes()) {
      nodes.add(new SupervisedNodeProcess(node, FIRST_GROUP + nodes.size()));
    }
    if (LinuxNamespaceSandbox.inside()) {
      for (SupervisedNodeProcess node : nodes) {
        node.kill();
      }
      for (SupervisedNodeProcess node : nodes) {
        node.disk().mount(spare(node));
        mounted.add(node.disk());
        node.start();
      }
      awaitAllUp();
    }
    return cluster.urls();
  }

  public List<SupervisedNodeProcess> nodes() {
    return List.copyOf(nodes);
  }

  public List<SupervisedNodeProcess> nodes(FaultTargetRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /**
   * Waits until all nodes are up. A node that died without an injected fault is recorded as a
   * problem, and restarted.
   */
  public void awaitAllUp() throws IOException, InterruptedException {
    if (!ConditionPoller.until(TO_RECOVER, () -> notUp().isEmpty())) {
      throw new IOException(notUp() + " did not come up in " + TO_RECOVER.toMinutes() + " minutes");
    }
  }

  /** Gives the workers time to delete their garbage, and records what is left. */
  public void recordDiskUse(ClusterStateProbe auditor) throws IOException, InterruptedException {

    // Background jobs may still change the live size, so it is read before and after each look at
    // the disks. The smaller counts, since a layout that is published in between could hide
    // garbage.
    int workers = nodes(FaultTargetRole.WORKER).size();
    AtomicReference<FaultHistoryEvent.DiskUse> use = new AtomicReference<>();
    ConditionPoller.until(
        TO_COLLECT_GARBAGE,
        () -> {
          long liveBefore = auditor.liveBytes(workers);
          long used = workersBytes();
          use.set(
              new FaultHistoryEvent.DiskUse(
                  used, Math.min(liveBefore, auditor.liveBytes(workers))));
          return use.get().usedBytes() <= use.get().liveBytes();
        });
    recorder.add(use.get());
  }

  /** Waits until every file has two replicas again, so that it is safe to destroy another disk. */
  void awaitRepair(ClusterStateProbe auditor) throws IOException, InterruptedException {
    int workers = nodes(FaultTargetRole.WORKER).size();
    if (!ConditionPoller.until(
        TO_RECOVER, () -> auditor.workersUp() == workers && auditor.fewestCopies() >= 2)) {
      throw new IOException(
          "lost copies were not rebuilt in " + TO_RECOVER.toMinutes() + " minutes");
    }
  }

  /** Stops a node, and has another release start it, as an operator would. */
  void restartWith(SupervisedNodeProcess node, Path launcher)
      throws IOException, InterruptedException {
    node.terminate();
    SubprocessRunner.run(node.inGroup(commandOf(launcher, "up", "--only", node.name())));
    node.adopt(listed(node).pid());
  }

  /**
   * Starts a coordinator under its name and on its folder, but on no port that the other nodes
   * guard. A release from before they did cannot bind those.
   */
  Process startOnAnotherSqlPort(SupervisedNodeProcess node, Path launcher) throws IOException {
    LocalClusterController.Node own = listed(node);
    String seeds =
        cluster.nodes().stream()
            .filter(each -> each.role().equalsIgnoreCase(FaultTargetRole.CATALOG.name()))
            .map(LocalClusterController.Node::address)
            .collect(Collectors.joining(","));
    int port = FreePortAllocator.pick();
    return new ProcessBuilder(
            launcher.toAbsolutePath().toString(),
            "node",
            "--role=coordinator",
            "--name=" + own.name(),
            "--data=" + own.dir(),
            "--listen=" + own.address(),
            "--sql=" + port,
            "--seeds=" + seeds,
            "--secrets=" + folder.resolve("secrets"),
            "--memory=1g")
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(node.log().toFile()))
        .start();
  }

  /** Kills the process of this node's folder that a launcher has started, if it still runs. */
  void stopUnsupervised(SupervisedNodeProcess node) throws IOException, InterruptedException {
    cluster
        .status()
        .processes(listed -> listed.name().equals(node.name()))
        .forEach(ProcessHandle::destroyForcibly);
    ConditionPoller.until(TO_RECOVER, () -> listed(node).pid() <= 0);
  }

  /** A command of some release's launcher, for this cluster. */
  List<String> commandOf(Path launcher, String... words) {
    List<String> command = new ArrayList<>(List.of(words));
    command.addFirst(launcher.toAbsolutePath().toString());
    command.add("--dir=" + folder);
    return command;
  }

  /** Whether the node itself reports that it is up. */
  boolean isUp(SupervisedNodeProcess node) throws IOException {
    return listed(node).state().equals("up");
  }

  private LocalClusterController.Node listed(SupervisedNodeProcess node) throws IOException {
    return cluster.nodes().stream()
        .filter(each -> each.name().equals(node.name()))
        .findAny()
        .orElseThrow();
  }

  /** A folder for a copy of the node's disk. */
  FaultableDisk spare(SupervisedNodeProcess node) {
    return new FaultableDisk(spareFolder.resolve(node.name()));
  }

  SkewableProcessClock clock(SupervisedNodeProcess node) {
    return new SkewableProcessClock(spareFolder.resolve(node.name() + ".clock"));
  }

  private List<String> notUp() throws IOException {
    for (SupervisedNodeProcess node : nodes) {
      if (!node.runs()) {
        recorder.recordProblem(node.name() + " died; see its log");
        node.start();
      }
    }
    return cluster.nodes().stream()
        .filter(node -> !node.state().equals("up"))
        .map(LocalClusterController.Node::name)
        .toList();
  }

  private long workersBytes() throws IOException {
    long bytes = 0;
    for (SupervisedNodeProcess worker : nodes(FaultTargetRole.WORKER)) {
      bytes += worker.disk().bytesBesideOrigin();
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      Path logs = Files.createDirectories(recorder.folder().resolve("logs"));
      for (SupervisedNodeProcess node : nodes) {
        node.kill();
        Files.copy(node.log(), logs.resolve(node.log().getFileName()));
      }
      for (FaultableDisk disk : mounted) {
        disk.unmount();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
