package io.stowage.cli.local;

import io.stowage.cli.node.HealthCheckEndpoint;
import io.stowage.cli.node.NodeHealthState;
import io.stowage.cli.node.NodeLaunchSpec;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The current process and health of each node of a local cluster. */
public record LocalClusterStatus(List<NodeStatus> nodes) {
  /** A node that is down may still have a process, which is paused or stuck. */
  public record NodeStatus(NodeLaunchSpec node, Optional<Long> pid, NodeHealthState state) {}

  public static LocalClusterStatus of(LocalClusterFolder folder) throws IOException {
    List<NodeLaunchSpec> nodes = folder.nodes();
    Map<NodeLaunchSpec, ProcessHandle> running = NodeProcesses.of(nodes);
    Map<NodeLaunchSpec, NodeHealthState> states = checkHealth(running.keySet());
    return new LocalClusterStatus(
        nodes.stream()
            .map(
                node ->
                    new NodeStatus(
                        node,
                        Optional.ofNullable(running.get(node)).map(ProcessHandle::pid),
                        states.getOrDefault(node, NodeHealthState.DOWN)))
            .toList());
  }

  /** Checks all nodes in parallel, so that any number of paused nodes cost only one timeout. */
  static Map<NodeLaunchSpec, NodeHealthState> checkHealth(Collection<NodeLaunchSpec> nodes) {
    Map<NodeLaunchSpec, NodeHealthState> states = new ConcurrentHashMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(
          node ->
              threads.execute(
                  () -> states.put(node, HealthCheckEndpoint.check(node.http().orElseThrow()))));
    }
    return states;
  }
}
