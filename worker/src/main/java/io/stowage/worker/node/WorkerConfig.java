package io.stowage.worker.node;

import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.worker.replica.ComputedCopyMode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * How to run a worker.
 *
 * @param name unique in the cluster, and the same after a restart
 * @param advertise where others reach it; port 0 stands for the port that it listens on
 * @param coordinators some of them; it learns of the others
 * @param catalog the members that it asks for coordinators when none that it knows answers
 * @param rack empty if racks are not named
 * @param memory the bytes that its operators and task outputs may use; the heap must be larger
 * @param data its folders, one for each disk
 * @param kernel identifies the running kernel, or is empty if an operator has named the machine
 * @param machineLoad the share of the machine's cores that anything has recently used
 */
public record WorkerConfig(
    String name,
    NodeAddress listen,
    NodeAddress advertise,
    List<NodeAddress> coordinators,
    List<NodeAddress> catalog,
    String machine,
    String rack,
    int cores,
    long memory,
    List<Path> data,
    ClusterSecrets secrets,
    String kernel,
    ComputedCopyMode computedCopies,
    DoubleSupplier machineLoad) {
  /** A worker with one disk, whose machine an operator has named. */
  public WorkerConfig(
      String name,
      NodeAddress listen,
      NodeAddress advertise,
      List<NodeAddress> coordinators,
      List<NodeAddress> catalog,
      String machine,
      String rack,
      int cores,
      long memory,
      Path data,
      ClusterSecrets secrets) {
    this(
        name,
        listen,
        advertise,
        coordinators,
        catalog,
        machine,
        rack,
        cores,
        memory,
        List.of(data),
        secrets,
        "",
        ComputedCopyMode.AUTO,
        () -> 0);
  }

  public WorkerConfig {
    coordinators = List.copyOf(coordinators);
    catalog = List.copyOf(catalog);
    data = List.copyOf(data);
  }
}
