package io.stowage.coordinator.maintenance;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.coordinator.layouts.LayoutAction;
import io.stowage.coordinator.layouts.LayoutBudget;
import io.stowage.coordinator.layouts.SecondLayoutChooser;
import io.stowage.coordinator.layouts.SecondLayoutSizeEstimator;
import io.stowage.coordinator.membership.ClusterView;
import io.stowage.coordinator.workload.LayoutDemand;
import io.stowage.coordinator.workload.WorkloadLayoutProfile;
import io.stowage.coordinator.workload.WorkloadProfileUpdater;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.advice.LayoutProposal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads what {@link SecondLayoutChooser} needs from the catalog, and turns its choices into jobs.
 */
public final class SecondLayoutJobGenerator implements MaintenanceJobGenerator {
  public static final int DEFAULT_BUDGET_PERCENT = 30;

  private static final long MOST_DEFINITION_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final Catalog catalog;
  private final ClusterView view;
  private final WorkloadProfileUpdater history;
  private final int budgetPercent;
  private final LayoutBudget.Tracker limits = new LayoutBudget.Tracker();

  /** The budget is the disk that automatic layouts may use, as a percentage of the tables' disk. */
  public SecondLayoutJobGenerator(
      Catalog catalog, ClusterView view, WorkloadProfileUpdater history, int budgetPercent) {
    this.catalog = catalog;
    this.view = view;
    this.history = history;
    this.budgetPercent = budgetPercent;
  }

  @Override
  public List<MaintenanceJob> plan() {
    // Listed first, so that the profile knows the build of every layout in the list.
    var definitions = new LayoutDefinitions(MOST_DEFINITION_BYTES);
    catalog.allSecondLayouts().forEach(definitions::add);
    WorkloadLayoutProfile workload = history.catchUp();
    List<LayoutDemand> demands = workload.currentDemands();
    Set<String> names = tablesOfInterest(demands, definitions.layouts());
    if (names.isEmpty()) {
      return List.of();
    }
    catalog.eachTable(List.copyOf(names)).forEach(definitions::add);
    TableLookup tables = definitions.tables();
    return new SecondLayoutChooser(
            workload,
            demands,
            tables,
            definitions.layouts(),
            budget(definitions, workload),
            view.topology().placement().slices())
        .choose().stream().map(action -> jobFor(action, tables)).toList();
  }

  /** Those with layouts, and those whose exchanges could pay for at least the smallest build. */
  private static Set<String> tablesOfInterest(
      List<LayoutDemand> demands, List<SecondLayoutSummary> existing) {
    Map<String, Long> exchanged = new TreeMap<>();
    demands.forEach(
        demand ->
            demand
                .layout()
                .tables()
                .forEach(table -> exchanged.merge(table, demand.exchanges().bytes(), Long::sum)));
    exchanged.values().removeIf(bytes -> bytes < SecondLayoutSizeEstimator.JOB_OVERHEAD_BYTES);
    return Stream.concat(
            exchanged.keySet().stream(), existing.stream().flatMap(SecondLayoutSummary::tables))
        .collect(Collectors.toSet());
  }

  /** Until there is an automatic layout, a low limit only means that tables were still loading. */
  private LayoutBudget budget(LayoutDefinitions existing, WorkloadLayoutProfile workload) {
    long limit = budgetBytes(existing.diskOfUsersLayouts());
    return existing.layouts().stream().anyMatch(summary -> summary.layout().automatic())
        ? limits.observe(workload.jobs(), limit)
        : LayoutBudget.steady(limit);
  }

  /** A table has three replicas on disk, and a second layout two. */
  private long budgetBytes(long addedByUsers) {
    double disk =
        (double) Copyset.COPIES * (catalog.call(new CatalogQuery.SumTableBytes()) - addedByUsers);
    return Math.round(disk * budgetPercent / 100 / Copyset.SAFE_COPIES);
  }

  private static MaintenanceJob jobFor(LayoutAction action, TableLookup tables) {
    return switch (action) {
      case LayoutAction.Build(String name, LayoutProposal layout) ->
          MaintenanceJob.alterTable(
              layout.table(), "ADD LAYOUT " + name + " " + layout.sql(layout.source(tables)));
      case LayoutAction.Refresh(String table, String name) ->
          MaintenanceJob.alterTable(table, "REFRESH LAYOUT " + SqlIdentifiers.quote(name));
      case LayoutAction.Drop(String table, String name) ->
          MaintenanceJob.alterTable(table, "DROP LAYOUT IF EXISTS " + SqlIdentifiers.quote(name));
    };
  }
}
