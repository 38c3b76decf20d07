package io.stowage.cli.local;

import io.stowage.cli.node.NodeSpec;
import io.stowage.cli.node.Role;
import io.stowage.cli.node.State;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.rpc.Secrets;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts the nodes of a local cluster that are not running, and waits until all are up. */
public final class Startup {
  /** How long to wait for the next node to come up. The wait starts again with each node. */
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  /** A killed process holds its ports for a moment after it has left the list of processes. */
  private static final int PORT_TRIES = 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ClusterFolder folder;
  private final Map<NodeSpec, ProcessHandle> awaited;
  private final Deque<NodeSpec> unstarted;

  private Startup(ClusterFolder folder, List<NodeSpec> nodes) {
    this.folder = folder;
    awaited = Processes.of(nodes);
    unstarted =
        nodes.stream()
            .filter(node -> !awaited.containsKey(node))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /** Returns how many nodes it started. A change of {@code tls} also reaches those that run. */
  public static int run(ClusterFolder folder, Wishes wishes, Optional<Boolean> tls)
      throws IOException, InterruptedException {
    try (FileChannel _ = folder.lock()) {
      Blueprint before = folder.blueprint();
      Blueprint blueprint =
          before.granting(
              wishes, new Ports(before.seats().stream().flatMapToInt(Blueprint.Seat::ports)));
      Startup startup = new Startup(folder, folder.nodes(blueprint));
      int missing = startup.unstarted.size();
      for (NodeSpec node : startup.unstarted) {
        requireFreePorts(node);
      }
      folder.save(blueprint);
      if (tls.isPresent()) {
        Secrets.update(folder.secrets(), keyring -> keyring.encryptingLoopback(tls.get()));
      }
      startup.bringUp();
      return missing;
    }
  }

  /**
   * Starts those of the named nodes that are not running, and waits for nothing. Returns how many.
   */
  public static int only(ClusterFolder folder, Set<String> names)
      throws IOException, InterruptedException {
    try (FileChannel _ = folder.lock()) {
      List<NodeSpec> nodes =
          folder.nodes().stream().filter(node -> names.contains(node.name())).toList();
      if (nodes.size() < names.size()) {
        throw new StowageException(
            SqlState.UNDEFINED_OBJECT,
            "not all of %s are nodes of this cluster; `stowage status` lists them"
                .formatted(names));
      }
      Collection<NodeSpec> missing = new Startup(folder, nodes).unstarted;
      for (NodeSpec node : missing) {
        requireFreePorts(node);
        Processes.start(node, folder.log(node));
      }
      return missing.size();
    }
  }

  private static void requireFreePorts(NodeSpec node) throws InterruptedException {
    for (Address address :
        Stream.of(Optional.of(node.listen()), node.sql(), node.http())
            .flatMap(Optional::stream)
            .toList()) {
      for (int tries = 1; !Ports.isFree(address); tries++) {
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
    Instant deadline = Instant.now().plus(PATIENCE);
    while (!awaited.isEmpty() || !unstarted.isEmpty()) {
      startSome();
      Thread.sleep(POLL_INTERVAL);
      Map<NodeSpec, State> states = Census.ask(awaited.keySet());
      for (var entry : awaited.entrySet()) {
        if (!entry.getValue().isAlive()) {
          throw failure(entry.getKey(), "has ended");
        }
      }
      if (awaited.keySet().removeIf(node -> states.get(node) == State.UP)) {
        deadline = Instant.now().plus(PATIENCE);
      } else if (Instant.now().isAfter(deadline)) {
        NodeSpec first =
            awaited.keySet().stream().min(Comparator.comparing(NodeSpec::role)).orElseThrow();
        throw failure(
            first,
            states.get(first) == State.DOWN
                ? "does not answer"
                : "has not joined in %d s".formatted(PATIENCE.toSeconds()));
      }
    }
  }

  /**
   * Workers start a few at a time: hundreds of JVMs at once would starve the nodes that they join.
   */
  private void startSome() throws IOException {
    int atOnce = 16 + 2 * Runtime.getRuntime().availableProcessors();
    while (!unstarted.isEmpty()
        && (unstarted.getFirst().role() != Role.WORKER || awaited.size() < atOnce)) {
      NodeSpec node = unstarted.removeFirst();
      awaited.put(node, Processes.start(node, folder.log(node)));
    }
  }

  private StowageException failure(NodeSpec node, String what) throws IOException {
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
