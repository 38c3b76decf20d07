package io.stowage.cli.local;

import io.stowage.cli.node.NodeLaunchSpec;
import io.stowage.cli.node.NodeRole;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Stops every node of a local cluster. */
public final class LocalClusterStopper {
  /** After this a node is killed, which loses nothing that it has confirmed. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  private LocalClusterStopper() {}

  /** Returns how many nodes it stopped. */
  public static int run(LocalClusterFolder folder) throws IOException, InterruptedException {
    try (FileChannel _ = folder.lock()) {
      Map<NodeLaunchSpec, ProcessHandle> running = NodeProcesses.of(folder.nodes());
      // Coordinators first, so that they do not declare the others dead and set about repairs.
      for (boolean coordinators : List.of(true, false)) {
        stop(
            running.entrySet().stream()
                .filter(entry -> (entry.getKey().role() == NodeRole.COORDINATOR) == coordinators)
                .map(Map.Entry::getValue)
                .toList());
      }
      // A coordinator that was killed leaves its socket, which tools that copy folders stumble
      // over.
      for (NodeLaunchSpec node : folder.nodes()) {
        if (node.sqlSocket().isPresent()) {
          Files.deleteIfExists(node.sqlSocket().get());
        }
      }
      return running.size();
    }
  }

  private static void stop(List<ProcessHandle> processes) throws InterruptedException {
    processes.forEach(ProcessHandle::destroy);
    survivors(processes, GRACE).forEach(ProcessHandle::destroyForcibly);
    List<ProcessHandle> stuck = survivors(processes, KILL_TIMEOUT);
    if (!stuck.isEmpty()) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "the processes %s did not end when killed; check the disk that they use"
              .formatted(stuck));
    }
  }

  private static List<ProcessHandle> survivors(List<ProcessHandle> processes, Duration wait)
      throws InterruptedException {
    Instant deadline = Instant.now().plus(wait);
    List<ProcessHandle> left = new ArrayList<>(processes);
    while (!left.isEmpty() && Instant.now().isBefore(deadline)) {
      Thread.sleep(POLL_INTERVAL);
      left.removeIf(process -> !NodeProcesses.isRunning(process));
    }
    return left;
  }
}
