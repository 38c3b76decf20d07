package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.request.Copies;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.coordinator.membership.Membership;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.Routine;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Function;

/**
 * Repair and scrub, in the background. Every coordinator has them, and the longest-serving one does
 * them. If two do for a moment, work is done twice and nothing is harmed.
 */
public final class Upkeep implements AutoCloseable {
  private static final Duration OFF_DUTY = Duration.ofSeconds(1);
  private static final int MAX_UNREPORTED = 1000;

  private final Catalog catalog;
  private final Membership membership;
  private final Routine repairing;
  private final Routine scrubbing;
  private final Routine reporting = new Routine("reporting damage", this::passOnDamage);
  private final BlockingQueue<Copies> damaged = new ArrayBlockingQueue<>(MAX_UNREPORTED);

  /** Starts at once, so the membership must have started. */
  public Upkeep(Catalog catalog, Membership membership) {
    this(catalog, membership, Pace.DEFAULT);
  }

  public Upkeep(Catalog catalog, Membership membership, Pace pace) {
    this.catalog = catalog;
    this.membership = membership;
    Repairer repairer = new Repairer(catalog, membership.workers(), pace);
    Scrubber scrubber = new Scrubber(catalog, membership.workers(), pace);
    repairing = onDuty("repair", topology -> repairer.round(topology, Instant.now()));
    scrubbing = onDuty("the scrub", scrubber::step);
    repairing.start();
    scrubbing.start();
    reporting.start();
  }

  /** The time that a step takes counts towards the pause that it asks for. */
  private Routine onDuty(String name, Function<Topology, Duration> step) {
    return new Routine(
        name,
        () -> {
          Topology topology = membership.topology();
          long start = System.nanoTime();
          return isSenior(membership.self(), topology)
              ? step.apply(topology).minusNanos(System.nanoTime() - start)
              : OFF_DUTY;
        });
  }

  private static boolean isSenior(CoordinatorId self, Topology topology) {
    return topology.coordinators().stream()
        .noneMatch(other -> other.alive() && other.id().incarnation() < self.incarnation());
  }

  /**
   * Has a copy replaced that a task of this attempt could not read. It does not wait, and if the
   * news is lost the scrub finds the copy later.
   */
  public void reportDamage(WorkerId worker, FileId file, long attempt) {
    membership
        .topology()
        .worker(worker)
        .filter(known -> known.incarnation() <= attempt)
        .ifPresent(
            known ->
                damaged.offer(new Copies(worker, known.incarnation(), attempt, List.of(file))));
    reporting.wake();
  }

  private Duration passOnDamage() {
    List<Copies> copies = new ArrayList<>();
    if (damaged.drainTo(copies) > 0) {
      catalog.call(new CopyCommand.DropDamaged(copies));
    }
    return OFF_DUTY;
  }

  @Override
  public void close() {
    repairing.close();
    scrubbing.close();
    reporting.close();
  }
}
