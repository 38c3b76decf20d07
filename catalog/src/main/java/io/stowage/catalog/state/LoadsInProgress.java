package io.stowage.catalog.state;

import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.GroupFamily;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.ColocationGroup;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Remembers the widths that unfinished loads were given, so that tables which are loaded side by
 * side get the same one. This is no part of the replicated state: a new leader knows nothing of it,
 * which at worst has a table written again.
 */
final class LoadsInProgress {
  /** How long a load may take from its plan to its Begin. */
  private static final Duration TIME_TO_BEGIN = Duration.ofMinutes(1);

  private record Load(long family, ColocationGroup group, long bytes, long plannedAtNanos) {}

  private final Map<String, Load> byTable = new LinkedHashMap<>();

  /** The family with the tables that are being loaded into it, among them that of the query. */
  synchronized GroupFamily addTo(
      GroupFamily published,
      CatalogQuery.FindGroupFamily query,
      ClusterTopology topology,
      List<JobAttempt> running) {
    long now = System.nanoTime();
    forgetEnded(running, now);
    GroupFamily family = published;
    for (Load load : byTable.values()) {
      if (load.family() == family.id()) {
        family = family.with(load.group(), load.bytes());
      }
    }
    long bytes = query.loading().orElse(0L);
    if (!topology.groupWidths().mattersForWidth((double) bytes)) {
      return family;
    }
    ColocationGroup group = family.groupFor(topology, bytes);
    byTable.put(query.table(), new Load(family.id(), group, bytes, now));
    return family.with(group, bytes);
  }

  private void forgetEnded(List<JobAttempt> running, long now) {
    if (byTable.isEmpty()) {
      return;
    }
    Set<String> written =
        running.stream()
            .flatMap(attempt -> attempt.target().map(StorageKeys::nameOf).stream())
            .collect(Collectors.toSet());
    byTable
        .entrySet()
        .removeIf(
            load ->
                !written.contains(load.getKey())
                    && now - load.getValue().plannedAtNanos() > TIME_TO_BEGIN.toNanos());
  }
}
