package io.stowage.coordinator.maintenance;

import com.google.common.collect.Comparators;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.OvergrownTable;
import io.stowage.catalog.request.CatalogQuery;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Schedules the splitting of range partitions that have grown too large. For one thread. */
public final class RangeGrowthJobGenerator implements MaintenanceJobGenerator {
  private static final Duration LONGEST_DELAY = Duration.ofDays(1);

  private final Catalog catalog;

  private final Supplier<Duration> clock;
  private final Map<String, NextTry> nextTries = new HashMap<>();

  /**
   * The delay doubles for as long as a table stays due, since a partition whose rows all have one
   * key cannot be split, and finding that out means sorting its keys.
   */
  private record NextTry(Duration at, Duration delay) {}

  /** The clock must be monotonic, and may have any origin. */
  public RangeGrowthJobGenerator(Catalog catalog, Supplier<Duration> clock) {
    this.catalog = catalog;

    this.clock = clock;
  }

  @Override
  public List<MaintenanceJob> plan() {

    List<String> due =
        catalog.call(new CatalogQuery.FindOvergrownTables(Optional.empty())).stream()
            .map(OvergrownTable::table)
            .toList();
    nextTries.keySet().retainAll(due);
    Duration now = clock.get();
    List<MaintenanceJob> ready = new ArrayList<>();
    for (String table : due) {
      NextTry next =
          nextTries.computeIfAbsent(
              table,
              _ ->
                  new NextTry(
                      now.plus(CompactionJobGenerator.DELAY), CompactionJobGenerator.DELAY));
      if (now.compareTo(next.at()) >= 0) {
        Duration delay = Comparators.min(next.delay().multipliedBy(2), LONGEST_DELAY);
        nextTries.put(table, new NextTry(now.plus(delay), delay));
        ready.add(MaintenanceJob.alterTable(table, "SPLIT LARGE PARTITIONS"));
      }
    }
    return ready;
  }
}
