package io.stowage.cli.local;

import io.stowage.cli.node.NodeHealthState;
import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.cli.node.NodeRole;
import io.stowage.cli.node.PortGuard;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.FreePortAllocator;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts the nodes of a local cluster that are not running, and waits until all are up. */
public final class LocalClusterStarter {
  /** How long to wait for the next node to come up. The wait starts again with each node. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  /** A killed process holds its ports for a moment after it has left the list of processes. */
  private static final int PORT_TRIES = 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final LocalClusterFolder folder;
  private final Map<NodeLaunchSpec, ProcessHandle> awaited;
  private final Deque<NodeLaunchSpec> unstarted;

  private LocalClusterStarter(LocalClusterFolder folder, List<NodeLaunchSpec> nodes) {
    this.folder = folder;
    awaited = NodeProcesses.of(nodes);
    awaited.forEach(LocalClusterStarter::requireThisRelease);
    unstarted =
        nodes.stream()
            .filter(node -> !awaited.containsKey(node))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** Returns how many nodes it started. A change of {@code tls} also reaches those that run. */
  public static int run(LocalClusterFolder folder, ClusterUpOptions options, Optional<Boolean> tls)
      throws IOException, InterruptedException {
    try (FileChannel _ = folder.lock()) {
      LocalClusterConfig before = folder.config();
      LocalClusterConfig config =
          before.withOptions(
              options,
              new FreePortAllocator(
                  before.nodes().stream().flatMapToInt(LocalClusterConfig.NodeEntry::ports)));
      LocalClusterStarter starter = new LocalClusterStarter(folder, folder.nodes(config));
      int missing = starter.unstarted.size();
      for (NodeLaunchSpec node : starter.unstarted) {
        starter.requireFreePorts(node);
      }
      folder.save(config);
      folder.listGuardedPorts();
      if (tls.isPresent()) {
        ClusterSecrets.update(folder.secrets(), keyring -> keyring.encryptingLoopback(tls.get()));
      }
      starter.bringUp();
      return missing;
    }
  }

  /**
   * Starts those of the named nodes that are not running, and waits for nothing. Returns how many.
   */
  public static int only(LocalClusterFolder folder, Set<String> names)
      throws IOException, InterruptedException {
    try (FileChannel _ = folder.lock()) {
      List<NodeLaunchSpec> nodes =
          folder.nodes().stream().filter(node -> names.contains(node.name())).toList();
      if (nodes.size() < names.size()) {
        throw new StowageException(
            SqlState.UNDEFINED_OBJECT,
            "not all of %s are nodes of this cluster; `stowage status` lists them"
                .formatted(names));
      }
      LocalClusterStarter starter = new LocalClusterStarter(folder, folder.nodes());
      List<NodeLaunchSpec> missing = nodes.stream().filter(starter.unstarted::contains).toList();
      folder.listGuardedPorts();
      for (NodeLaunchSpec node : missing) {
        starter.requireFreePorts(node);
      }
      for (NodeLaunchSpec node : missing) {
        NodeProcesses.start(node, folder.log(node));
      }
      return missing.size();
    }
  }

  private static void requireThisRelease(NodeLaunchSpec node, ProcessHandle process) {
    // A process that has just ended has no arguments.
    if (process
        .info()
        .arguments()
        .filter(words -> !List.of(words).contains(NodeLaunchSpec.VERSION_ARGUMENT))
        .isPresent()) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "%s runs another release, and a cluster runs one at a time; to upgrade, run `stowage down` first"
              .formatted(node.name()));
    }
  }

  private void requireFreePorts(NodeLaunchSpec node) throws InterruptedException {
    for (NodeAddress address :
        Stream.of(Optional.of(node.listen()), node.sql(), node.http())
            .flatMap(Optional::stream)
            .toList()) {
      boolean guarded = node.loginAddresses().contains(address) && !awaited.isEmpty();
      for (int tries = 1;
          !(guarded ? PortGuard.isVacant(address) : FreePortAllocator.isFree(address));
          tries++) {
        if (tries == PORT_TRIES) {
          throw new StowageException(
              SqlState.IO_ERROR,
              "port %d, which %s needs, is in use; free it, or give a new cluster another --port"
                  .formatted(address.port(), node.name()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private void bringUp() throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(PROGRESS_TIMEOUT);
    while (!awaited.isEmpty() || !unstarted.isEmpty()) {
      startSome();
      Thread.sleep(POLL_INTERVAL);
      Map<NodeLaunchSpec, NodeHealthState> states =
          LocalClusterStatus.checkHealth(awaited.keySet());
      for (var entry : awaited.entrySet()) {
        if (!entry.getValue().isAlive()) {
          throw failure(entry.getKey(), "has ended");
        }
      }
      if (awaited.keySet().removeIf(node -> states.get(node) == NodeHealthState.UP)) {
        deadline = Instant.now().plus(PROGRESS_TIMEOUT);
      } else if (Instant.now().isAfter(deadline)) {
        NodeLaunchSpec first =
            awaited.keySet().stream().min(Comparator.comparing(NodeLaunchSpec::role)).orElseThrow();
        throw failure(
            first,
            states.get(first) == NodeHealthState.DOWN
                ? "does not answer"
                : "has not joined in %d s".formatted(PROGRESS_TIMEOUT.toSeconds()));
      }
    }
  }

  /**
   * Workers start a few at a time: hundreds of JVMs at once would starve the nodes that they join.
   */
  private void startSome() throws IOException {
    int atOnce = 16 + 2 * Runtime.getRuntime().availableProcessors();
    while (!unstarted.isEmpty()
        && (unstarted.getFirst().role() != NodeRole.WORKER || awaited.size() < atOnce)) {
      NodeLaunchSpec node = unstarted.removeFirst();
      awaited.put(node, NodeProcesses.start(node, folder.log(node)));
    }
  }

  private StowageException failure(NodeLaunchSpec node, String what) throws IOException {
    Path log = folder.log(node);
    try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
      String last =
          lines
              .filter(line -> !line.isBlank() && !line.startsWith("\t"))
              .reduce("", (_, later) -> later);
      return new StowageException(
          SqlState.IO_ERROR,
          "%s %s, and %s ends with \"%s\"; `stowage down` stops the nodes that run"
              .formatted(node.name(), what, log, last));
    }
  }
}
