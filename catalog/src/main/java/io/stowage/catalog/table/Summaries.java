package io.stowage.catalog.table;

import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.model.layout.Spread;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Builds the rows of {@code system.tables} and {@code system.partitions}. */
public final class Summaries {
  private Summaries() {}

  public static TableSummary table(Lineage lineage, String owner, Topology topology) {
    Version version = lineage.current().orElseThrow();
    List<DataFile> files = lineage.files(version).toList();
    int wanted = topology.spares(List.of(), Copyset.COPIES).size();
    Map<List<WorkerId>, Long> bytesByHolders =
        files.stream()
            .collect(
                Collectors.groupingBy(DataFile::holders, Collectors.summingLong(DataFile::size)));
    int minCopies = files.isEmpty() ? wanted : Integer.MAX_VALUE;
    long pending = 0;
    for (var group : bytesByHolders.entrySet()) {
      int copies = topology.liveMachines(group.getKey()).size();
      minCopies = Math.min(minCopies, copies);
      pending += Math.max(0, wanted - copies) * group.getValue();
    }
    return new TableSummary(
        version.table(), owner, files.stream().mapToLong(DataFile::size).sum(), minCopies, pending);
  }

  public static List<PartitionSummary> partitions(Manifest manifest, Topology topology) {
    Spread spread = manifest.table().layout().spread();
    Map<Integer, List<DataFile>> byPartition =
        manifest.files().stream()
            .collect(
                Collectors.groupingBy(
                    file ->
                        spread instanceof Spread.Partitioned partitioned
                            ? file.interval()
                                .from()
                                .map(partitioned.scheme()::partitionOf)
                                .orElse(0)
                            : file.partition()));
    return IntStream.concat(
            byPartition.keySet().stream().mapToInt(Integer::intValue),
            IntStream.of(spread.partitions() - 1))
        .sorted()
        .distinct()
        .mapToObj(index -> partition(index, byPartition.getOrDefault(index, List.of()), topology))
        .toList();
  }

  private static PartitionSummary partition(int index, List<DataFile> files, Topology topology) {
    List<WorkerId> holders = files.stream().flatMap(file -> file.holders().stream()).toList();
    return new PartitionSummary(
        index,
        files.stream().mapToLong(DataFile::rows).sum(),
        files.stream().mapToLong(DataFile::size).sum(),
        List.copyOf(topology.liveMachines(holders)));
  }
}
