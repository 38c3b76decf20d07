package io.stowage.catalog.table;

import com.google.common.collect.Maps;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives the files of another cluster's tables two holders each in this one. Repair adds the rest,
 * and maintenance builds the second layouts again.
 */
public final class TableRelocator {
  private final ClusterTopology topology;
  private final Set<WorkerId> avoided;

  /** Clones share files, which must have the same holders in each. */
  private final Map<FileId, List<WorkerId>> chosen = new HashMap<>();

  /** The workers that are not avoided must be on two machines. */
  public TableRelocator(ClusterTopology topology, Set<WorkerId> avoided) {
    this.avoided = avoided;
    this.topology = topology;
  }

  /** The data files and deletion vectors of a table's current version. */
  public static Stream<DataFile> filesOf(TableVersionSet table) {
    return table.files(table.current().orElseThrow().ownFiles()).map(DataFile::forCopying);
  }

  public TableVersionSet relocated(TableVersionSet table) {
    TableVersion current = table.current().orElseThrow();
    Map<Long, Map<Integer, List<WorkerId>>> holders = new HashMap<>();
    table
        .dataFiles(current)
        .forEach(
            file -> {
              List<WorkerId> home =
                  chosen.computeIfAbsent(file.id(), _ -> holdersFor(current.table(), file));
              file.storedFiles()
                  .map(DataFile::id)
                  .forEach(
                      id ->
                          holders
                              .computeIfAbsent(id.attempt(), _ -> new HashMap<>())
                              .put(table.group(id.attempt()).indexOf(id), home));
            });
    TableVersion version =
        current.withEmptyLayouts(
            current.table().secondLayouts().stream()
                .filter(layout -> !layout.automatic())
                .toList());
    return new TableVersionSet(
            Optional.of(version),
            List.of(),
            Maps.transformEntries(holders, (attempt, own) -> table.group(attempt).withHolders(own)),
            table.goals())
        .trimmed();
  }

  private List<WorkerId> holdersFor(Table table, DataFile file) {
    ClusterPlacement placement = topology.placement();
    Copyset home =
        switch (table.layout().partitioning()) {
          case TablePartitioning.Partitioned(var _, var _, Scheme slices) -> {
            int slice = file.interval().from().map(slices::partitionOf).orElse(0);
            yield placement.appliesTo(slices)
                ? placement.homeOfSlice(slices, slice)
                : placement.homeOfPartition(table.name(), slice, slices.partitions());
          }
          case TablePartitioning.Unpartitioned(int partitions) ->
              placement.homeOfPartition(table.name(), file.partition(), partitions);
          case TablePartitioning.Replicated _ -> placement.homeOfPartition(table.name(), 0, 1);
        };
    Predicate<WorkerId> eligible = worker -> !avoided.contains(worker);
    List<WorkerId> holders =
        new ArrayList<>(
            home.members().stream()
                .filter(topology::serves)
                .filter(eligible)
                .limit(Copyset.SAFE_COPIES)
                .toList());
    holders.addAll(topology.spares(holders, Copyset.SAFE_COPIES - holders.size(), eligible));
    return MetadataInterner.holders(holders);
  }
}
