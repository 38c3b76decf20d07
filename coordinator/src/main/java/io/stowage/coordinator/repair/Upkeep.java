package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.placement.Topology;
import io.stowage.coordinator.membership.Membership;
import io.stowage.protocol.link.Routine;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;

/**
 * Runs repair and scrubbing in the background. Every coordinator has one of these, but only the
 * longest-serving coordinator does the work. If two briefly do it at once, work is repeated and
 * nothing is harmed.
 */
public final class Upkeep implements AutoCloseable {
  private static final Duration OFF_DUTY = Duration.ofSeconds(1);

  private final Membership membership;
  private final Routine repairing;
  private final Routine scrubbing;

  /** Starts at once, so the membership must have started. */
  public Upkeep(Catalog catalog, Membership membership, Pace pace) {
    this.membership = membership;
    Repairer repairer =
        new Repairer(
            catalog,
            membership.workers(),
            membership.loadMonitor(),
            pace,
            () -> Duration.ofNanos(System.nanoTime()));
    Scrubber scrubber = new Scrubber(catalog, membership.workers(), pace);
    repairing =
        onDuty("repair", topology -> repairer.round(topology, Instant.now()), repairer::standBy);
    scrubbing = onDuty("the scrub", scrubber::step, () -> {});
    repairing.start();
    scrubbing.start();
  }

  /** The time that a step takes counts towards the pause that it asks for. */
  private Routine onDuty(String name, Function<Topology, Duration> step, Runnable offDuty) {
    return new Routine(
        name,
        () -> {
          Topology topology = membership.topology();
          if (!isSenior(membership.self(), topology)) {
            offDuty.run();
            return OFF_DUTY;
          }
          long start = System.nanoTime();
          return step.apply(topology).minusNanos(System.nanoTime() - start);
        });
  }

  private static boolean isSenior(CoordinatorId self, Topology topology) {
    return topology.coordinators().stream()
        .noneMatch(other -> other.alive() && other.id().incarnation() < self.incarnation());
  }

  @Override
  public void close() {
    repairing.close();
    scrubbing.close();
  }
}
