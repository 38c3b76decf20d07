package io.stowage.catalog.table;

import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.Value;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
    return table.groups().size() > 1
        && table.current().stream()
            .anyMatch(
                version ->
                    !version.deletionVectors().isEmpty()
                        || version.allFiles().anyMatch(files -> files.positions().size() > 1));
  }

  /**
   * The current version with at least the files that a compaction may take. A subpartition that one
   * job wrote and that has lost no row is left out, so a new day does not have all days listed.
   */
  static TableManifest candidatesOf(TableVersionSet versions) {
    TableVersion version = versions.current().orElseThrow();
    Layout layout = version.table().layout();
    if (versions.goals().erasing() || layout.subpartitioning().isEmpty()) {
      return versions.manifest(version);
    }
    var selection = FileSelection.of(subpartitionsChangedAgain(versions, version));
    var wanted =
        new StoredFileSet(
            new TreeMap<>(
                Maps.transformEntries(
                    version.files().positions(),
                    (attempt, files) ->
                        versions.group(attempt).selected(files, selection, layout))));
    for (TableVersion.LayoutFileSets second : version.layouts().values()) {
      wanted = wanted.plus(second.files());
    }
    return versions.manifest(version.restrictedTo(wanted));
  }

  private static Set<Value> subpartitionsChangedAgain(
      TableVersionSet versions, TableVersion version) {
    Set<Value> written = new HashSet<>();
    Set<Value> again = new HashSet<>();
    for (long attempt : version.files().positions().keySet()) {
      versions.group(attempt).subpartitions.stream()
          .filter(value -> !written.add(value))
          .forEach(again::add);
    }
    for (FileId file : version.deletionVectors().byDataFile().keySet()) {
      AttemptFileGroup group = versions.group(file.attempt());
      group.subpartition(group.indexOf(file)).ifPresent(again::add);
    }
    return again;
  }

  private List<FragmentedTable> examine(TableVersionSet versions) {
    TableManifest manifest = candidatesOf(versions);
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
