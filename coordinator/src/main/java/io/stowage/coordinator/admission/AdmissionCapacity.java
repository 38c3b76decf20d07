package io.stowage.coordinator.admission;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.placement.ClusterTopology;
import java.util.List;

/**
 * How many jobs one coordinator may run at once, and how much worker memory they may claim.
 *
 * @param memory the bytes at each worker that its jobs share, in memory or spilled to disk
 */
public record AdmissionCapacity(int jobs, long memory) {
  /** While one job waits for a disk, the catalog or its slowest task, another can use the core. */
  private static final int JOBS_PER_CORE = 2;

  private static final long MEMORY_PER_JOB = 64 << 20;
  private static final int FEWEST_JOBS = 2;

  /**
   * A job holds memory only while its tasks are running. In between, its rows wait, on disk if need
   * be. The running jobs may therefore claim several times the real memory, which lets some of them
   * compute while others use the network.
   */
  private static final int OVERSUBSCRIPTION = 8;

  /** Each running job keeps its plan and its manifests in the coordinator's heap. */
  private static final long HEAP_PER_JOB = 4 << 20;

  static final int MOST_JOBS =
      Math.clamp(Runtime.getRuntime().maxMemory() / HEAP_PER_JOB, 128, 4096);

  /** An equal share, among the live coordinators, of what the workers' cores and memory allow. */
  public static AdmissionCapacity of(ClusterTopology topology) {
    return of(topology, ClusterJobCounts.NONE, "");
  }

  /** The share that one coordinator gets, given how many jobs are waiting or running at each. */
  public static AdmissionCapacity of(
      ClusterTopology topology, ClusterJobCounts demand, String coordinator) {
    List<WorkerSpec> workers = topology.up().stream().map(RegisteredWorker::spec).toList();
    long byCores = JOBS_PER_CORE * workers.stream().mapToLong(WorkerSpec::cores).sum();
    long byMemory = workers.stream().mapToLong(WorkerSpec::memory).sum() / MEMORY_PER_JOB;
    long coordinators = Math.max(1, topology.liveCoordinators().size());
    long places = Math.clamp(Math.min(byCores, byMemory), 1, MOST_JOBS * coordinators);
    double due = demand.runningJobsDueTo(coordinator, places, coordinators);
    long memory = OVERSUBSCRIPTION * workers.stream().mapToLong(WorkerSpec::memory).min().orElse(0);
    return new AdmissionCapacity(
        Math.clamp(Math.round(due), FEWEST_JOBS, MOST_JOBS),
        Math.round(memory * Math.max(1, due) / places));
  }
}
