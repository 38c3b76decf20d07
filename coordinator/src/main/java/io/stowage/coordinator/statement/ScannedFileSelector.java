package io.stowage.coordinator.statement;

import io.stowage.coordinator.catalogclient.PinnedInputs;
import io.stowage.coordinator.taskplanning.SubpartitionPruning;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import io.stowage.optimizer.prune.PartitionPruning;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Selects the files that can have a row which passes the filter of any scan of a query. The query
 * has the same result over those as over all, so they serve every plan of it: a plain plan, a
 * re-plan, and one that reads a second layout.
 *
 * @param hiddenBounds the tables whose range bounds a job's figures must not give away
 */
record ScannedFileSelector(List<Scan> scans, Set<String> hiddenBounds)
    implements PinnedInputs.Selector {
  static final ScannedFileSelector NO_SCANS = new ScannedFileSelector(List.of(), Set.of());

  static ScannedFileSelector of(LogicalQuery query, Set<String> hiddenBounds) {
    return new ScannedFileSelector(
        query
            .nodes()
            .map(LogicalPlan::operator)
            .filter(Scan.class::isInstance)
            .map(Scan.class::cast)
            .toList(),
        hiddenBounds);
  }

  @Override
  public FileSelection select(Table table, Optional<List<Value>> subpartitions) {
    return scansOf(table)
        .map(
            scan ->
                new FileSelection(
                    subpartitions.flatMap(all -> SubpartitionPruning.mayPass(scan, table, all)),
                    hiddenBounds.contains(table.name())
                        ? List.of(RoutingInterval.ALL)
                        : PartitionPruning.wanted(scan, table.layout())))
        .reduce(FileSelection::or)
        .orElse(FileSelection.ALL);
  }

  Stream<Scan> scansOf(Table table) {
    return scans.stream().filter(scan -> scan.table().equals(table.name()));
  }
}
