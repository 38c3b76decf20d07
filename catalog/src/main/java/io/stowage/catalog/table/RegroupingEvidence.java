package io.stowage.catalog.table;

import com.google.common.collect.Sets;
import io.stowage.catalog.job.TableUse;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.layout.GroupWidthPolicy;
import io.stowage.model.table.WorkerId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tells from the latest jobs whether writing a table again would pay. A table is expected to be
 * used as often again as it has been, so a rewrite pays once its place has cost jobs as much as the
 * rewrite would. A job's output that is read once and dropped is then never moved.
 */
final class RegroupingEvidence {
  /** What a job costs by itself, as bytes moved. */
  private static final long JOB_BYTES = GroupWidthPolicy.SLICE_BYTES / 64;

  /** A wrong width is taken to cost each reader one part in so many of a rewrite. */
  private static final int READS_FOR_A_REWRITE = TableUse.OFTEN;

  /** Cores and links that users' jobs are waiting for count so many times. */
  private static final int PRICE_AT_PEAK = TableUse.REMEMBERED_READS / READS_FOR_A_REWRITE;

  private final ClusterTopology topology;

  private final Set<WorkerId> occupied;
  private final Map<String, TableUse> uses = new HashMap<>();
  private final Map<ColocationGroup, Set<WorkerId>> workers = new HashMap<>();

  RegroupingEvidence(ClusterTopology topology, CatalogQuery.FindMisplacedTables query) {
    this.topology = topology;

    occupied = Set.copyOf(query.occupied());
    query.uses().forEach(use -> uses.put(use.table(), use));
  }

  /** Whether jobs keep reading a table of this name, whatever its layouts were. */
  boolean isEstablished(GroupedTable table) {
    return useOf(table).latestReads().size() >= READS_FOR_A_REWRITE;
  }

  /**
   * Whether so many jobs have read the table as it lies now that a rewrite on idle workers pays.
   */
  boolean wasOftenRead(GroupedTable table) {
    return readsOf(table) >= READS_FOR_A_REWRITE;
  }

  /** Likewise, at what its workers' time is worth just now. */
  boolean readsPayFor(GroupedTable table) {
    return wasOftenRead(table) && readsOf(table) >= (long) READS_FOR_A_REWRITE * priceOn(table);
  }

  private long readsOf(GroupedTable table) {
    return useOf(table).readsOf(table.table());
  }

  /** Whether saving so many moved bytes is worth writing all these tables again. */
  boolean bytesPayFor(long moved, List<GroupedTable> tables) {
    return moved > 0
        && moved
            > tables.stream()
                .mapToDouble(table -> (table.bytes() + JOB_BYTES) * priceOn(table))
                .sum();
  }

  /** Whether most workers of a table have no core or link to spare. */
  boolean isAtPeak(GroupedTable table) {
    if (occupied.isEmpty()) {
      return false;
    }
    Set<WorkerId> own = workersOf(table.group());
    return 2 * Sets.intersection(own, occupied).size() > own.size();
  }

  private TableUse useOf(GroupedTable table) {
    TableUse use = uses.get(table.name());
    return use == null ? new TableUse(table.name(), List.of()) : use;
  }

  private int priceOn(GroupedTable table) {
    return isAtPeak(table) ? PRICE_AT_PEAK : 1;
  }

  private Set<WorkerId> workersOf(ColocationGroup group) {
    return workers.computeIfAbsent(
        group,
        _ ->
            topology.placement().homesOf(group).stream()
                .flatMap(home -> home.members().stream())
                .collect(Collectors.toSet()));
  }
}
