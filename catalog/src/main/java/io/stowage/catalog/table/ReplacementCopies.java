package io.stowage.catalog.table;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.WorkerId;
import java.util.List;

/**
 * How many copies a file needs that holds another's rows in its place: as many as that one has, on
 * different machines, counting those that are down.
 */
public final class ReplacementCopies {
  private final ClusterTopology topology;
  private final int machinesUp;

  public ReplacementCopies(ClusterTopology topology) {
    this.topology = topology;
    this.machinesUp = topology.spares(List.of(), Copyset.COPIES).size();
  }

  public int neededFor(List<WorkerId> holders) {
    long machines =
        holders.stream()
            .flatMap(holder -> topology.worker(holder).stream())
            .map(holder -> holder.spec().machine())
            .distinct()
            .count();
    return Math.clamp(machines, Copyset.SAFE_COPIES, Copyset.COPIES);
  }

  /** How many copies a new file can get now. */
  public int possible() {
    return machinesUp;
  }

  boolean canReplace(DataFile file) {
    return neededFor(file.holders()) <= machinesUp;
  }

  public boolean canReplaceAllFilesOf(TableVersionSet table) {
    return table.manifest(table.current().orElseThrow(), _ -> false).files().stream()
        .allMatch(this::canReplace);
  }
}
