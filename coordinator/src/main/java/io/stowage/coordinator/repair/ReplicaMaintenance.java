package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.membership.ClusterMembership;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.link.PeriodicTask;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Runs repair, scrubbing and the trimming of history in the background. Every coordinator has one
 * of these, but only the longest-serving coordinator does the work. If two briefly do it at once,
 * work is repeated and nothing is harmed.
 */
public final class ReplicaMaintenance implements AutoCloseable {
  private static final Duration OFF_DUTY = Duration.ofSeconds(1);

  private final ClusterMembership membership;
  private final ReplicaRepairer repairer;
  private final PeriodicTask repairing;
  private final PeriodicTask scrubbing;
  private final PeriodicTask trimming;

  /** Starts at once, so the membership must have started. */
  public ReplicaMaintenance(
      Catalog catalog,
      ClusterMembership membership,
      RepairSettings settings,
      Predicate<WorkerId> isInMirror) {
    this.membership = membership;
    repairer =
        new ReplicaRepairer(
            catalog,
            membership.workers(),
            membership.loadMonitor(),
            settings,
            () -> Duration.ofNanos(System.nanoTime()));
    ChecksumScrubber scrubber = repairer.newScrubber();
    repairing =
        onDuty("repair", topology -> repairer.round(topology, Instant.now()), repairer::standBy);
    scrubbing = onDuty("the scrub", scrubber::step, () -> {});
    var trimmer =
        new HistoryTrimmer(
            catalog,
            worker -> membership.loadMonitor().activity(worker).spareDiskBytes(),
            worker -> membership.loadMonitor().activity(worker).diskCapacity(),
            isInMirror);
    trimming = onDuty("the trimming of history", _ -> trimmer.step(Instant.now()), () -> {});
    trimming.start();
    repairing.start();
    scrubbing.start();
  }

  public List<CoordinatorActivityApi.RepairActivity> repairsUnderWay() {
    return repairer.underWay();
  }

  /** The time that a step takes counts towards the pause that it asks for. */
  private PeriodicTask onDuty(
      String name, Function<ClusterTopology, Duration> step, Runnable offDuty) {
    return new PeriodicTask(
        name,
        () -> {
          ClusterTopology topology = membership.topology();
          if (!membership.view().isLongestServing()) {
            offDuty.run();
            return OFF_DUTY;
          }
          long start = System.nanoTime();
          return step.apply(topology).minusNanos(System.nanoTime() - start);
        });
  }

  @Override
  public void close() {
    repairing.close();
    scrubbing.close();
    trimming.close();
  }
}
