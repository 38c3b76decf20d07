package io.stowage.coordinator.maintenance;

import com.google.common.collect.Comparators;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.MisplacedTable;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.WorkerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * Schedules the steps by which co-location groups widen, narrow, move and merge. For one thread.
 */
public final class RegroupJobGenerator implements MaintenanceJobGenerator {
  /** Longer than the time from one night to the next, so that a daily peak keeps its workers. */
  public static final Duration LASTING_CALM = Duration.ofHours(30);

  private static final int WORKERS_FOR_EACH_JOB = 32;
  private static final int MOST_JOBS_AT_ONCE = 16;

  private static final double OCCUPIED_TASKS_PER_CORE = 1;

  /** The search reads every table, so it may take one part in this many of the catalog's time. */
  private static final int PAUSE_FOR_EACH_SEARCH = 50;

  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(20);

  private final Catalog catalog;
  private final Supplier<ClusterTopology> topology;
  private final WorkloadProfileUpdater history;
  private final ToDoubleFunction<WorkerId> queue;
  private final Predicate<WorkerId> hasFullLink;
  private final Supplier<Duration> clock;

  private final Map<MisplacedTable, Duration> dueSince = new HashMap<>();
  private Duration nextSearch;

  /**
   * The clock must be monotonic, and may have any origin.
   *
   * @param queue each worker's unfinished tasks for each core
   */
  public RegroupJobGenerator(
      Catalog catalog,
      Supplier<ClusterTopology> topology,
      WorkloadProfileUpdater history,
      ToDoubleFunction<WorkerId> queue,
      Predicate<WorkerId> hasFullLink,
      Supplier<Duration> clock) {
    this.catalog = catalog;
    this.topology = topology;
    this.history = history;
    this.queue = queue;
    this.hasFullLink = hasFullLink;
    this.clock = clock;
    this.nextSearch = clock.get();
  }

  @Override
  public List<MaintenanceJob> plan() {

    if (clock.get().compareTo(nextSearch) < 0) {
      return List.of();
    }
    var query =
        new CatalogQuery.FindMisplacedTables(
            history.profile().crossings(CatalogQuery.MAX_PAGE),
            history.tableUses().mostRead(CatalogQuery.MAX_PAGE),
            topology.get().workers().keySet().stream().filter(this::isOccupied).toList());
    Duration start = clock.get();
    List<MisplacedTable> misplaced = catalog.call(query);
    Duration pause =
        Comparators.min(
            clock.get().minus(start).multipliedBy(PAUSE_FOR_EACH_SEARCH), LONGEST_PAUSE);
    nextSearch = start.plus(pause);
    dueSince.keySet().retainAll(Set.copyOf(misplaced));
    misplaced.forEach(step -> dueSince.putIfAbsent(step, start));
    return misplaced.stream()
        .filter(
            step ->
                !step.needsLastingCalm()
                    || start.minus(dueSince.get(step)).compareTo(LASTING_CALM) >= 0)
        .map(table -> MaintenanceJob.alterTable(table.table(), actionFor(table)))
        .toList();
  }

  /** Most steps use few workers, and until they have run, their tables' joins move rows. */
  @Override
  public int jobsAtOnce() {
    return Math.clamp(topology.get().up().size() / WORKERS_FOR_EACH_JOB, 1, MOST_JOBS_AT_ONCE);
  }

  private boolean isOccupied(WorkerId worker) {
    return queue.applyAsDouble(worker) > OCCUPIED_TASKS_PER_CORE || hasFullLink.test(worker);
  }

  private static String actionFor(MisplacedTable table) {
    return table
        .partner()
        .map(partner -> "REGROUP WITH " + SqlIdentifiers.quoteTable(partner))
        .or(() -> table.slices().map(slices -> "REGROUP SLICES " + slices))
        .orElseGet(
            () -> "REFRESH LAYOUT " + SqlIdentifiers.quote(table.secondLayout().orElseThrow()));
  }
}
