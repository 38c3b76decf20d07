package io.stowage.bench.systems;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Measures the processor time that a cluster's nodes have used since this meter was created, by
 * role.
 */
public final class CpuTimeByRoleMeter {
  /** The role under which the benchmark's own process is counted. */
  public static final String SELF = "benchmark";

  private final Map<String, List<Long>> processes = new HashMap<>();
  private final Map<String, Long> before = new HashMap<>();

  public CpuTimeByRoleMeter(List<LocalClusterController.Node> nodes) {
    processes.put(SELF, List.of(ProcessHandle.current().pid()));
    nodes.forEach(
        node -> processes.computeIfAbsent(node.role(), _ -> new ArrayList<>()).add(node.pid()));
    processes.keySet().forEach(role -> before.put(role, total(role)));
  }

  public int count(String role) {
    return processes.getOrDefault(role, List.of()).size();
  }

  public double millis(String role) {
    return (double) (total(role) - before.getOrDefault(role, 0L));
  }

  private long total(String role) {
    List<ProcessHandle> running =
        processes.getOrDefault(role, List.of()).stream()
            .flatMap(pid -> ProcessHandle.of(pid).stream())
            .toList();
    return Math.round(1e3 * ProcessCpuTime.seconds(running));
  }
}
