package io.stowage.catalog.table;

import com.google.common.collect.MapMaker;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the tables and second layouts that are due for a minor compaction, under one topology. It
 * remembers its result for each table, so asking again examines only the tables that have changed.
 */
public final class FragmentedTableFinder {
  private final long topologyVersion;
  private final CompactionFileSelector selector;
  private final Map<TableVersionSet, List<FragmentedTable>> found =
      new MapMaker().weakKeys().makeMap();

  public FragmentedTableFinder(ClusterTopology topology) {
    this.topologyVersion = topology.version();
    this.selector = new CompactionFileSelector(CompactionPolicy.MINOR, topology);
  }

  public long topologyVersion() {
    return topologyVersion;
  }

  /** Those with the most files to merge come first. */
  public List<FragmentedTable> find(List<TableVersionSet> tables, int limit) {
    return tables.stream()
        .filter(FragmentedTableFinder::hasSeveralWrites)
        .flatMap(table -> found.computeIfAbsent(table, this::examine).stream())
        .sorted(Comparator.comparingInt(FragmentedTable::mergeableFiles).reversed())
        .limit(limit)
        .toList();
  }

  /** Most tables were written by one job, and are passed over without listing their files. */
  private static boolean hasSeveralWrites(TableVersionSet table) {
    return table.current().filter(version -> !version.deletionVectors().isEmpty()).isPresent()
        || table.current().stream()
            .flatMap(TableVersion::allFiles)
            .anyMatch(files -> files.positions().size() > 1);
  }

  private List<FragmentedTable> examine(TableVersionSet versions) {
    TableManifest manifest = versions.manifest(versions.current().orElseThrow());
    Stream<Optional<String>> layouts =
        manifest.table().secondLayouts().stream().map(layout -> Optional.of(layout.name()));
    return Stream.concat(Stream.of(Optional.<String>empty()), layouts)
        .map(
            layout ->
                new FragmentedTable(
                    manifest.table().name(),
                    layout,
                    CompactionFileSelector.fileCount(
                        selector.select(manifest.part(TablePart.filesOf(layout))))))
        .filter(table -> table.mergeableFiles() > 0)
        .toList();
  }
}
