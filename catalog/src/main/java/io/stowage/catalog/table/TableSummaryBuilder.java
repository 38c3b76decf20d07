package io.stowage.catalog.table;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.PartitionSummary;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.reply.TableSummary;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds the rows of {@code system.tables}, {@code system.layouts} and {@code system.partitions}.
 */
public final class TableSummaryBuilder {
  public record OwnedTable(long id, TableVersionSet versions, String owner) {}

  private TableSummaryBuilder() {}

  /** Takes the tables at once, and leaves the long work on their files for later. */
  public static Supplier<List<TableSummary>> page(
      Stream<OwnedTable> tables, ClusterTopology topology) {
    List<OwnedTable> first = tables.toList();
    return () ->
        MetadataSize.firstPage(
            first.stream().map(each -> table(each, topology)),
            summary -> MetadataSize.of(summary.table()));
  }

  /** The next few of these tables, which are in the order of their names. */
  public static List<TableVersionSet> pageAfter(List<TableVersionSet> tables, String after) {
    return MetadataSize.firstPage(
        tables.stream().filter(set -> tableOf(set).name().compareTo(after) > 0),
        set -> MetadataSize.of(tableOf(set)));
  }

  private static Table tableOf(TableVersionSet set) {
    return set.current().orElseThrow().table();
  }

  public static List<SecondLayoutSummary> secondLayouts(
      List<TableVersionSet> tables, ClusterTopology topology) {
    return tables.stream().flatMap(each -> secondLayouts(each, topology).stream()).toList();
  }

  private static TableSummary table(OwnedTable table, ClusterTopology topology) {
    TableVersionSet versionSet = table.versions();
    TableVersion version = versionSet.current().orElseThrow();
    int wanted = topology.spares(List.of(), Copyset.COPIES).size();
    Map<List<WorkerId>, Long> bytesByHolders =
        versionSet
            .dataFiles(version)
            .flatMap(DataFile::storedFiles)
            .collect(
                Collectors.groupingBy(DataFile::holders, Collectors.summingLong(DataFile::size)));
    int minCopies = bytesByHolders.isEmpty() ? wanted : Integer.MAX_VALUE;
    long pending = 0;
    for (var group : bytesByHolders.entrySet()) {
      int copies = topology.liveMachines(group.getKey()).size();
      minCopies = Math.min(minCopies, copies);
      pending += Math.max(0, wanted - copies) * group.getValue();
    }
    long bytes = bytesByHolders.values().stream().mapToLong(Long::longValue).sum();
    return new TableSummary(table.id(), version.table(), table.owner(), bytes, minCopies, pending);
  }

  public static List<SecondLayoutSummary> secondLayouts(
      TableVersionSet versionSet, ClusterTopology topology) {
    return versionSet.current().stream()
        .flatMap(
            version ->
                version.table().secondLayouts().stream()
                    .map(layout -> secondLayout(versionSet, version, layout, topology)))
        .toList();
  }

  private static SecondLayoutSummary secondLayout(
      TableVersionSet versionSet,
      TableVersion version,
      SecondLayout layout,
      ClusterTopology topology) {
    StoredFileSet files = version.filesOf(layout).files();
    return new SecondLayoutSummary(
        version.table().name(),
        layout.asTable(version.table()).fields(),
        layout,
        versionSet.bytes(files),
        versionSet
            .holderLists(files)
            .mapToInt(holders -> topology.liveMachines(holders).size())
            .min()
            .orElse(Copyset.SAFE_COPIES));
  }

  public static List<PartitionSummary> partitions(
      TableVersionSet versionSet, ClusterTopology topology) {
    return versionSet
        .current()
        .map(version -> partitions(versionSet.manifest(version), topology))
        .orElse(List.of());
  }

  private static List<PartitionSummary> partitions(
      TableManifest manifest, ClusterTopology topology) {
    TablePartitioning partitioning = manifest.table().layout().partitioning();
    Map<Integer, List<DataFile>> byPartition =
        manifest.files().stream()
            .collect(
                Collectors.groupingBy(
                    file ->
                        partitioning instanceof TablePartitioning.Partitioned partitioned
                            ? file.interval()
                                .from()
                                .map(partitioned.scheme()::partitionOf)
                                .orElse(0)
                            : file.partition()));
    return IntStream.concat(
            byPartition.keySet().stream().mapToInt(Integer::intValue),
            IntStream.of(partitioning.partitions() - 1))
        .sorted()
        .distinct()
        .mapToObj(index -> partition(index, byPartition.getOrDefault(index, List.of()), topology))
        .toList();
  }

  private static PartitionSummary partition(
      int index, List<DataFile> files, ClusterTopology topology) {
    List<WorkerId> holders = files.stream().flatMap(file -> file.holders().stream()).toList();
    return new PartitionSummary(
        index,
        files.stream().mapToLong(DataFile::rows).sum(),
        files.stream().flatMap(DataFile::storedFiles).mapToLong(DataFile::size).sum(),
        List.copyOf(topology.liveMachines(holders)));
  }
}
