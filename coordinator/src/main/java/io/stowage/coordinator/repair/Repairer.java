package io.stowage.coordinator.repair;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.Repairs;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.table.DataFile;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.link.Workers;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Carries out the repairs that the catalog lists, a round at a time. For one thread. */
public final class Repairer {
  private static final Duration SHORTEST_ROUND = Duration.ofSeconds(1);

  /** A transfer that has not ended by then is no longer waited for, and may be made again. */
  private static final long SLOWEST_BYTES_PER_SECOND = 1 << 20;

  private static final Duration LEAST_WAIT = Duration.ofSeconds(30);

  private final Catalog catalog;
  private final Workers workers;
  private final Pace pace;
  private int round;
  private long lastAsOf;
  private long earlierAsOf;

  public Repairer(Catalog catalog, Workers workers, Pace pace) {
    this.catalog = catalog;
    this.workers = workers;
    this.pace = pace;
  }

  /** Does one round, and returns how long it should have taken to keep to the pace. */
  public Duration round(Topology topology, Instant now) {
    if (hasOverdueMember(topology, now)) {
      catalog.call(new NodeCommand.Rebalance(pace.patience().toMillis()));
    }
    Repairs repairs = catalog.call(new Query.FindRepairs(Query.MAX_PAGE));
    RepairPlan plan =
        RepairPlan.of(
            repairs.repairs().stream().filter(this::isDue).toList(),
            pace.repairBytesPerSecond(),
            round++);
    earlierAsOf = lastAsOf;
    lastAsOf = repairs.asOf();
    carryOut(plan, topology, repairs.asOf());
    return Collections.max(
        List.of(SHORTEST_ROUND, Pace.timeFor(plan.heaviestLoad(), pace.repairBytesPerSecond())));
  }

  /** The catalog's own clock decides. This only spares its log the commands that change nothing. */
  private boolean hasOverdueMember(Topology topology, Instant now) {
    return topology.placement().members().stream()
        .flatMap(member -> topology.worker(member).stream())
        .anyMatch(
            worker ->
                !worker.serves()
                    && !worker.changedWithin(pace.patience().toMillis(), now.toEpochMilli()));
  }

  /** A file written in the last two rounds probably has its third copy on the way already. */
  private boolean isDue(Repairs.Repair repair) {
    return repair.copies() < Copyset.SAFE_COPIES || repair.file().id().attempt() <= earlierAsOf;
  }

  private void carryOut(RepairPlan plan, Topology topology, long asOf) {
    Findings made = new Findings(topology, asOf);
    Findings damaged = new Findings(topology, asOf);
    Findings surplus = new Findings(topology, asOf);
    plan.surplus().forEach(surplus::add);
    Duration wait = LEAST_WAIT.plus(Pace.timeFor(plan.heaviestLoad(), SLOWEST_BYTES_PER_SECOND));
    CompletableFuture.allOf(
            plan.transfers().entrySet().stream()
                .map(transfer -> copy(transfer.getKey(), transfer.getValue(), made, damaged))
                .toArray(CompletableFuture<?>[]::new))
        .orTimeout(wait.toMillis(), TimeUnit.MILLISECONDS)
        .exceptionally(_ -> null)
        .join();
    made.report(catalog, CopyCommand.AddCopies::new);
    damaged.report(catalog, CopyCommand.DropDamaged::new);
    surplus.report(catalog, CopyCommand.DropSurplus::new);
  }

  /** One damaged file does not hold up the others of its route. */
  private CompletableFuture<Void> copy(
      RepairPlan.Route route, List<DataFile> files, Findings made, Findings damaged) {
    WorkerLink source = workers.link(route.from());
    return source
        .copy(files, route.to())
        .thenCompose(
            fault -> {
              if (fault.isEmpty()) {
                made.add(route.to(), files.stream().map(DataFile::id).toList());
              } else if (fault.get() instanceof Fault.BadCopy) {
                return source
                    .verify(files)
                    .thenCompose(
                        bad -> {
                          damaged.add(route.from(), bad);
                          List<DataFile> rest =
                              files.stream().filter(file -> !bad.contains(file.id())).toList();
                          return bad.isEmpty() || rest.isEmpty()
                              ? CompletableFuture.completedFuture(null)
                              : copy(route, rest, made, damaged);
                        });
              }
              return CompletableFuture.completedFuture(null);
            });
  }
}
