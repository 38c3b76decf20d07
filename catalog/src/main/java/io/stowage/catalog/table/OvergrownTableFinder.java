package io.stowage.catalog.table;

import com.google.common.collect.MapMaker;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.OvergrownTable;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the range tables that have been given rows since their bounds were set, and now either have
 * an oversized slice or lag behind a sibling.
 *
 * <p>Tables are <em>siblings</em> if they started with the same slices and have one owner, and one
 * keeper of their bounds. They join without an exchange only while their slices agree, so when one
 * gains bounds the others adopt them. Bounds are values of rows, and so never pass to another
 * owner's table.
 */
public final class OvergrownTableFinder {
  private final Map<TableVersionSet, Boolean> oversized = new MapMaker().weakKeys().makeMap();

  private record Siblings(List<String> users, Scheme originalSlices) {}

  /**
   * Notes the tables as they are now. The result computes the answer, and needs no lock.
   *
   * @param only the one table to report on, whether or not it has been given rows
   */
  public Supplier<List<OvergrownTable>> find(
      Collection<TableVersionSet> tables,
      Function<String, List<String>> ownerAndKeeperOf,
      int clusterSlices,
      Optional<String> only) {
    Map<Siblings, List<TableVersionSet>> families = new LinkedHashMap<>();
    for (TableVersionSet versions : tables) {
      if (versions
          .current()
          .map(TableVersion::table)
          .flatMap(RangeGrowthPolicy::rangesOf)
          .isPresent()) {
        Siblings key =
            new Siblings(
                ownerAndKeeperOf.apply(tableOf(versions).name()), slicesOf(versions).original());
        families.computeIfAbsent(key, _ -> new ArrayList<>()).add(versions);
      }
    }
    return () ->
        families.values().stream()
            .flatMap(family -> examine(family, clusterSlices, only))
            .limit(CatalogQuery.MAX_PAGE)
            .toList();
  }

  private Stream<OvergrownTable> examine(
      List<TableVersionSet> family, int clusterSlices, Optional<String> only) {
    Scheme finest =
        family.stream()
            .map(OvergrownTableFinder::slicesOf)
            .max(Comparator.comparingInt(Scheme::partitions))
            .orElseThrow();
    return family.stream()
        .filter(
            versions ->
                only.map(tableOf(versions).name()::equals).orElseGet(() -> hasGainedRows(versions)))
        .filter(
            versions -> !slicesOf(versions).refines(finest) || isOversized(versions, clusterSlices))
        .map(
            versions ->
                new OvergrownTable(
                    tableOf(versions).name(),
                    only.isEmpty() || slicesOf(versions).refines(finest)
                        ? List.of()
                        : finest.bounds()));
  }

  /** Whatever sets a layout gives the table equal versions. */
  private static boolean hasGainedRows(TableVersionSet versions) {
    Table table = tableOf(versions);
    return table.dataVersion() != table.layoutVersion() || versions.goals().grown();
  }

  /**
   * Whether a table still counts as having gained rows after a change. One of its columns or of its
   * group gives it equal versions too, although nobody has chosen its bounds anew.
   */
  static boolean mustRecordGrowth(TableVersionSet before, TableChange change, Table next) {
    var old = before.current().map(TableVersion::table).flatMap(RangeGrowthPolicy::rangesOf);
    var now = RangeGrowthPolicy.rangesOf(next);
    if (old.isEmpty() || now.isEmpty() || next.dataVersion() != next.layoutVersion()) {
      return false;
    }
    boolean regroups =
        change instanceof TableChange.Rewrite
            && old.get().scheme().bounds().equals(now.get().scheme().bounds())
            && !old.get().slices().group().equals(now.get().slices().group());
    boolean keepsLayout = next.layoutVersion() == tableOf(before).layoutVersion();
    return (keepsLayout || regroups || change.alteration().isPresent()) && hasGainedRows(before);
  }

  private boolean isOversized(TableVersionSet table, int clusterSlices) {
    return RangeGrowthPolicy.mayBeOversized(tableOf(table))
        && oversized.computeIfAbsent(
            table,
            _ ->
                !RangeGrowthPolicy.of(
                        table.manifest(table.current().orElseThrow(), _ -> false), clusterSlices)
                    .oversized()
                    .isEmpty());
  }

  private static Table tableOf(TableVersionSet versions) {
    return versions.current().orElseThrow().table();
  }

  private static Scheme slicesOf(TableVersionSet versions) {
    return RangeGrowthPolicy.rangesOf(tableOf(versions)).orElseThrow().slices();
  }
}
