package io.stowage.coordinator.admission;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.JobPlan;
import io.stowage.protocol.engine.ClusterLoad;
import java.util.List;

/**
 * What a plan is expected to take of the cluster.
 *
 * @param memoryBytes at the mean worker, by {@link JobMemoryEstimator}
 * @param reach the share of the workers that hold those bytes
 * @param rows those that all its operators return together
 * @param movedBytes what it exchanges and writes, before compression
 */
public record JobDemand(long memoryBytes, double reach, double rows, double movedBytes) {
  public static final JobDemand NONE = new JobDemand(0, 0, 0, 0);

  /** About a second's work. */
  private static final double LARGE_ROWS_PER_CORE = 50e6;

  /** About a second at 100 Mbit/s, once compressed. */
  private static final double LARGE_BYTES_PER_LINK = 50e6;

  public static JobDemand of(JobPlan plan, int workers) {
    var memory = new JobMemoryEstimator(workers);
    return new JobDemand(
        memory.of(plan),
        memory.reachOf(plan),
        plan.nodes().mapToDouble(node -> (double) node.estimate().rows()).sum(),
        plan.nodes()
            .filter(node -> node.operator() instanceof Exchange || node.operator().writesFiles())
            .mapToDouble(node -> (double) node.estimate().bytes())
            .sum());
  }

  /** For a job that is planned only as it runs, and exchanges so many bytes. */
  public static JobDemand ofExchange(long bytes, int workers) {
    return new JobDemand(bytes / workers, 1, 0, (double) bytes);
  }

  /** Whether it would keep all these workers' cores busy for long, or links that have a backlog. */
  public boolean isLarge(List<RegisteredWorker> workers, ClusterLoad load) {
    return rows
            > LARGE_ROWS_PER_CORE * workers.stream().mapToInt(worker -> worker.spec().cores()).sum()
        || (movedBytes > LARGE_BYTES_PER_LINK * workers.size()
            && 2 * workers.stream().filter(worker -> load.networkMayDelay(worker.id())).count()
                > workers.size());
  }
}
