package io.stowage.cli.local;

import io.stowage.cli.node.Health;
import io.stowage.cli.node.NodeSpec;
import io.stowage.cli.node.State;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The current process and health of each node of a local cluster. */
public record Census(List<Entry> nodes) {
  /** A node that is down may still have a process, which is paused or stuck. */
  public record Entry(NodeSpec node, Optional<Long> pid, State state) {}

  public static Census of(ClusterFolder folder) throws IOException {
    List<NodeSpec> nodes = folder.nodes();
    Map<NodeSpec, ProcessHandle> running = Processes.of(nodes);
    Map<NodeSpec, State> states = ask(running.keySet());
    return new Census(
        nodes.stream()
            .map(
                node ->
                    new Entry(
                        node,
                        Optional.ofNullable(running.get(node)).map(ProcessHandle::pid),
                        states.getOrDefault(node, State.DOWN)))
            .toList());
  }

  /** Checks all nodes in parallel, so that any number of paused nodes cost only one timeout. */
  static Map<NodeSpec, State> ask(Collection<NodeSpec> nodes) {
    Map<NodeSpec, State> states = new ConcurrentHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(
          node -> threads.execute(() -> states.put(node, Health.ask(node.http().orElseThrow()))));
    }
    return states;
  }
}
