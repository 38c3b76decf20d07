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
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the tables and second layouts that are due for a minor compaction, under one topology. It
 * remembers its result for each table, so asking again examines only the tables that have changed.
 */
public final class FragmentedTableFinder {
  private final ClusterTopology topology;
  private final Map<TableVersionSet, List<FragmentedTable>> found =
      new MapMaker().weakKeys().makeMap();

  public FragmentedTableFinder(ClusterTopology topology) {
    this.topology = topology;
  }

  public long topologyVersion() {
    return topology.version();
  }

  /** The stored joins that must be emptied come first, then those with the most files to merge. */
  public List<FragmentedTable> find(List<TableVersionSet> tables, int limit) {
    Stream<FragmentedTable> fragmented =
        tables.stream()
            .filter(table -> table.goals().erasing() || hasSeveralWrites(table))
            .flatMap(table -> found.computeIfAbsent(table, this::examine).stream())
            .sorted(Comparator.comparingInt(FragmentedTable::mergeableFiles).reversed());
    return Stream.concat(UnmetGoalFinder.outdatedJoins(tables, tables), fragmented)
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
                        new CompactionFileSelector(
                                CompactionPolicy.MINOR,
                                topology,
                                Set.of(),
                                versions
                                    .goals()
                                    .dueFiles(layout.map(manifest.table()::secondLayout)))
                            .select(manifest.part(TablePart.filesOf(layout))))))
        .filter(table -> table.mergeableFiles() > 0)
        .toList();
  }
}
