package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.client.Audit;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.Recorder;
import io.stowage.bench.systems.Commands;
import io.stowage.bench.systems.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A cluster on this machine whose node processes the fault test controls one by one. */
public final class Rig implements AutoCloseable {
  private static final int FIRST_GROUP = 61_000;
  private static final Duration TO_RECOVER = Duration.ofMinutes(3);
  private static final Duration TO_COLLECT_GARBAGE = Duration.ofMinutes(3);

  private final LocalCluster cluster;
  private final Path folder;
  private final Recorder recorder;
  private final Path spareFolder;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Disk> mounted = new ArrayList<>();

  /** The cluster's files go under {@code scratch}, and in the end its logs go to the record. */
  public Rig(Path launcher, Path scratch, Recorder recorder) {
    folder = scratch.resolve("cluster");
    cluster = new LocalCluster(launcher, folder);
    spareFolder = scratch.resolve("spare");
    this.recorder = recorder;
  }

  /** Starts the nodes with the options of {@code stowage up}, and returns the coordinators. */
  public List<URI> start(List<String> options) throws IOException, InterruptedException {
    cluster.start(options);
    for (LocalCluster.Node node : cluster.nodes()) {
      nodes.add(new Node(node, FIRST_GROUP + nodes.size()));
    }
    if (Sandbox.inside()) {
      for (Node node : nodes) {
        node.kill();
      }
      for (Node node : nodes) {
        node.disk().mount(spare(node));
        mounted.add(node.disk());
        node.start();
      }
      awaitAllUp();
    }
    return cluster.urls();
  }

  public List<Node> nodes() {
    return List.copyOf(nodes);
  }

  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /**
   * Waits until all nodes are up. A node that died without an injected fault is recorded as a
   * problem, and restarted.
   */
  public void awaitAllUp() throws IOException, InterruptedException {
    if (!Waiting.until(TO_RECOVER, () -> notUp().isEmpty())) {
      throw new IOException(notUp() + " did not come up in " + TO_RECOVER.toMinutes() + " minutes");
    }
  }

  /** Gives the workers time to delete their garbage, and records what is left. */
  public void recordDiskUse(Audit audit) throws IOException, InterruptedException {
    long live = audit.liveBytes(nodes(Role.WORKER).size());
    Waiting.until(TO_COLLECT_GARBAGE, () -> workersBytes() <= live);
    recorder.add(new Event.DiskUse(workersBytes(), live));
  }

  /** Waits until every file has two replicas again, so that it is safe to destroy another disk. */
  void awaitRepair(Audit audit) throws IOException, InterruptedException {
    int workers = nodes(Role.WORKER).size();
    if (!Waiting.until(
        TO_RECOVER, () -> audit.workersUp() == workers && audit.fewestCopies() >= 2)) {
      throw new IOException(
          "lost copies were not rebuilt in " + TO_RECOVER.toMinutes() + " minutes");
    }
  }

  /** Stops a node, and has another release start it, as an operator would. */
  void restartWith(Node node, Path launcher) throws IOException, InterruptedException {
    node.terminate();
    Commands.run(node.inGroup(commandOf(launcher, "up", "--only", node.name())));
    node.adopt(listed(node).pid());
  }

  /** Kills the process of this node's folder that a launcher has started, if it still runs. */
  void stopUnsupervised(Node node) throws IOException, InterruptedException {
    cluster
        .status()
        .processes(listed -> listed.name().equals(node.name()))
        .forEach(ProcessHandle::destroyForcibly);
    Waiting.until(TO_RECOVER, () -> listed(node).pid() <= 0);
  }

  /** A command of some release's launcher, for this cluster. */
  List<String> commandOf(Path launcher, String... words) {
    List<String> command = new ArrayList<>(List.of(words));
    command.addFirst(launcher.toAbsolutePath().toString());
    command.add("--dir=" + folder);
    return command;
  }

  /** Whether the node itself reports that it is up. */
  boolean isUp(Node node) throws IOException {
    return listed(node).state().equals("up");
  }

  private LocalCluster.Node listed(Node node) throws IOException {
    return cluster.nodes().stream()
        .filter(each -> each.name().equals(node.name()))
        .findAny()
        .orElseThrow();
  }

  /** A folder for a copy of the node's disk. */
  Disk spare(Node node) {
    return new Disk(spareFolder.resolve(node.name()));
  }

  FakeClock clock(Node node) {
    return new FakeClock(spareFolder.resolve(node.name() + ".clock"));
  }

  private List<String> notUp() throws IOException {
    for (Node node : nodes) {
      if (!node.runs()) {
        recorder.mishap(node.name() + " died; see its log");
        node.start();
      }
    }
    return cluster.nodes().stream()
        .filter(node -> !node.state().equals("up"))
        .map(LocalCluster.Node::name)
        .toList();
  }

  private long workersBytes() throws IOException {
    long bytes = 0;
    for (Node worker : nodes(Role.WORKER)) {
      bytes += worker.disk().bytesBesideOrigin();
    }
    return bytes;
  }

  @Override
  public void close() throws IOException {
    try (cluster) {
      Path logs = Files.createDirectories(recorder.folder().resolve("logs"));
      for (Node node : nodes) {
        node.kill();
        Files.copy(node.log(), logs.resolve(node.log().getFileName()));
      }
      for (Disk disk : mounted) {
        disk.unmount();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
