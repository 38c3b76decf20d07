package io.stowage.coordinator.admission;

import io.stowage.catalog.node.Coordinator;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.Topology;
import java.util.List;

/** How many jobs one coordinator runs at once. */
public final class Capacity {
  /** While one job waits for a disk, the catalog or its slowest task, another can use the core. */
  private static final int JOBS_PER_CORE = 2;

  private static final long MEMORY_PER_JOB = 64 << 20;
  private static final int FEWEST = 2;

  /** Each running job keeps its plan and its manifests in the coordinator's heap. */
  private static final int MOST = 128;

  private Capacity() {}

  /** An equal share, among the live coordinators, of what the workers' cores and memory allow. */
  public static int of(Topology topology) {
    List<WorkerSpec> workers = topology.up().stream().map(Worker::spec).toList();
    long byCores = JOBS_PER_CORE * workers.stream().mapToLong(WorkerSpec::cores).sum();
    long byMemory = workers.stream().mapToLong(WorkerSpec::memory).sum() / MEMORY_PER_JOB;
    long coordinators =
        Math.max(1, topology.coordinators().stream().filter(Coordinator::alive).count());
    return Math.clamp(Math.ceilDiv(Math.min(byCores, byMemory), coordinators), FEWEST, MOST);
  }
}
