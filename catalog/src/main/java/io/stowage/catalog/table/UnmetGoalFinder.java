package io.stowage.catalog.table;

import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.reply.FragmentedTable;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the tables and second layouts that a minor compaction must rewrite to meet a goal. */
public final class UnmetGoalFinder {
  private UnmetGoalFinder() {}

  /** All that is left to do for one of these tables, in it and in the stored joins of any. */
  public static List<FragmentedTable> of(TableVersionSet table, List<TableVersionSet> all) {
    return Stream.concat(inTableAlone(table).stream(), outdatedJoins(List.of(table), all)).toList();
  }

  public static List<FragmentedTable> inTableAlone(TableVersionSet table) {
    return table.current().stream()
        .flatMap(version -> dueParts(table.goals(), version).map(part -> due(version, part)))
        .toList();
  }

  /**
   * The stored joins among {@code all} that hold rows which one of the {@code erased} tables has
   * given up. A join knows its partner by the layout version that it had. If no table has that any
   * more, the partner could be any of them, and the join can never be read again.
   */
  static Stream<FragmentedTable> outdatedJoins(
      List<TableVersionSet> erased, List<TableVersionSet> all) {
    List<TableGoals> anyGoals =
        erased.stream().map(TableVersionSet::goals).filter(it -> it.erasedThrough() > 0).toList();
    if (anyGoals.isEmpty()) {
      return Stream.empty();
    }
    Map<Long, List<TableGoals>> byLayoutVersion = new HashMap<>();
    all.forEach(table -> layoutVersionOf(table).forEach(it -> byLayoutVersion.put(it, List.of())));
    erased.forEach(
        table ->
            layoutVersionOf(table).forEach(it -> byLayoutVersion.put(it, List.of(table.goals()))));
    List<FragmentedTable> found = new ArrayList<>();
    for (TableVersion version : all.stream().flatMap(table -> table.current().stream()).toList()) {
      List<TableGoals> own =
          byLayoutVersion.getOrDefault(version.table().layoutVersion(), List.of());
      for (SecondLayout layout : version.table().secondLayouts()) {
        layout
            .join()
            .filter(_ -> !version.filesOf(layout).files().positions().isEmpty())
            .filter(
                join ->
                    own.stream().anyMatch(goals -> goals.outdates(join.own()))
                        || byLayoutVersion
                            .getOrDefault(join.partner().layoutVersion(), anyGoals)
                            .stream()
                            .anyMatch(goals -> goals.outdates(join.partner())))
            .ifPresent(_ -> found.add(due(version, Optional.of(layout.name()))));
      }
    }
    return found.stream();
  }

  /** The same goals, without those that this version meets. */
  static TableGoals leftIn(TableGoals goals, TableVersion version) {
    return goals.erasing() && dueParts(goals, version).findAny().isEmpty() ? goals.erased() : goals;
  }

  /** The names of the second layouts that have due files, and empty for the table's own. */
  private static Stream<Optional<String>> dueParts(TableGoals goals, TableVersion version) {
    boolean hasOwn =
        hasDue(goals, version.files(), Optional.empty())
            || version.deletionVectors().byDataFile().keySet().stream()
                .anyMatch(file -> goals.isDue(file.attempt(), true, Optional.empty()));
    return Stream.concat(
        hasOwn ? Stream.of(Optional.empty()) : Stream.empty(),
        version.table().secondLayouts().stream()
            .filter(layout -> hasDue(goals, version.filesOf(layout).files(), Optional.of(layout)))
            .map(layout -> Optional.of(layout.name())));
  }

  private static boolean hasDue(
      TableGoals goals, StoredFileSet files, Optional<SecondLayout> layout) {
    return files.positions().keySet().stream()
        .anyMatch(attempt -> goals.isDue(attempt, false, layout));
  }

  private static Stream<Long> layoutVersionOf(TableVersionSet table) {
    return table.current().stream().map(version -> version.table().layoutVersion());
  }

  private static FragmentedTable due(TableVersion version, Optional<String> layout) {
    Table table = version.table();
    TableStatistics part =
        layout.map(name -> table.secondLayout(name).statistics()).orElse(table.statistics());
    return new FragmentedTable(table.name(), layout, part.files());
  }
}
