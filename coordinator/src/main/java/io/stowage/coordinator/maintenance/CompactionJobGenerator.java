package io.stowage.coordinator.maintenance;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Schedules a minor compaction of each table and second layout in which runs have piled up, or that
 * does not meet its goals. The catalog finds them, since it has the lists of files. For one thread.
 */
public final class CompactionJobGenerator implements MaintenanceJobGenerator {
  /**
   * How long a table stays due before it is compacted. A burst of INSERTs is then merged by one
   * job, and a table that is about to be dropped is not merged at all.
   */
  public static final Duration DELAY = Duration.ofSeconds(3);

  private static final int MOST_TABLES_AT_ONCE = 100;

  private final Catalog catalog;
  private final Supplier<Duration> clock;
  private final Map<MaintenanceJob, Duration> dueSince = new HashMap<>();

  /** The clock must be monotonic, and may have any origin. */
  public CompactionJobGenerator(Catalog catalog, Supplier<Duration> clock) {
    this.catalog = catalog;
    this.clock = clock;
  }

  @Override
  public List<MaintenanceJob> plan() {
    List<MaintenanceJob> due =
        catalog.call(new CatalogQuery.FindFragmentedTables(MOST_TABLES_AT_ONCE)).stream()
            .map(CompactionJobGenerator::jobFor)
            .toList();
    Duration now = clock.get();
    dueSince.keySet().retainAll(due);
    List<MaintenanceJob> ready = new ArrayList<>();
    for (MaintenanceJob job : due) {
      if (now.minus(dueSince.computeIfAbsent(job, _ -> now)).compareTo(DELAY) >= 0) {
        dueSince.remove(job);
        ready.add(job);
      }
    }
    return ready;
  }

  private static MaintenanceJob jobFor(FragmentedTable due) {
    return new MaintenanceJob(
        due.table(), SqlStatement.CompactTable.minor(due.table(), due.secondLayout()).text());
  }
}
