package io.stowage.optimizer.check;

import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableVersionAssumption;
import io.stowage.model.type.Value;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Checks that each stored join which a plan scans has all the rows that the scan wants, and lists
 * the versions under which that stays true: the layout's own, and the data versions of both tables.
 */
final class StoredJoinVersionVerifier {
  private final Map<String, NamedStoredJoin> scanned = new LinkedHashMap<>();
  private final TableLookup tables;

  /** Throws a {@link PlanRejection} if a stored join is stale, or omits rows that a scan wants. */
  StoredJoinVersionVerifier(JobPlan plan, TableLookup tables) {
    this.tables = tables;
    for (PhysicalPlan node : plan.nodes().toList()) {
      if (node.operator() instanceof TableScan leaf) {
        try {
          NamedStoredJoin.find(leaf.scan().table(), tables).ifPresent(it -> check(it, leaf.scan()));
        } catch (PlanRejection rejection) {
          throw rejection.at(leaf);
        }
      }
    }
  }

  /** Replaces the assumptions about scanned stored joins by assumptions about their tables. */
  List<TableVersionAssumption> inTermsOfTables(List<TableVersionAssumption> assumptions) {
    Map<String, TableVersionAssumption> byTable = new LinkedHashMap<>();
    assumptions.stream()
        .filter(assumption -> !scanned.containsKey(assumption.table()))
        .forEach(assumption -> byTable.put(assumption.table(), assumption));
    for (NamedStoredJoin stored : scanned.values()) {
      assumeUnchanged(
          stored.table(), Map.of(stored.layout().name(), stored.layout().version()), byTable);
      assumeUnchanged(tables.get(stored.partnerName()), Map.of(), byTable);
    }
    return List.copyOf(byTable.values());
  }

  private static void assumeUnchanged(
      Table table, Map<String, Long> layouts, Map<String, TableVersionAssumption> byTable) {
    Map<String, Long> all = new HashMap<>(layouts);
    TableVersionAssumption earlier = byTable.get(table.name());
    if (earlier != null) {
      all.putAll(earlier.secondLayouts());
    }
    byTable.put(
        table.name(),
        new TableVersionAssumption(
            table.name(), table.layoutVersion(), OptionalLong.of(table.dataVersion()), all));
  }

  private void check(NamedStoredJoin stored, Scan scan) {
    SecondLayout layout = stored.layout();
    PlanRejection.require(!layout.lags(), "the stored join does not cover all of its table");
    PlanRejection.require(
        hasVersion(stored.table().name(), stored.definition().own())
            && hasVersion(stored.partnerName(), stored.definition().partner()),
        "a table has changed since the stored join was built");
    for (Value omitted : layout.omittedKeys()) {
      int key = layout.fields().indexOf(layout.firstKeyField());
      PlanRejection.require(
          SecondLayoutCoverageVerifier.rejects(scan, key, omitted),
          "it leaves out the rows of the keys that the stored join omits");
    }
    scanned.put(stored.storedName(), stored);
  }

  private boolean hasVersion(String name, StoredJoin.SourceVersion built) {
    return tables
        .find(name)
        .filter(table -> table.layoutVersion() == built.layoutVersion())
        .filter(table -> table.dataVersion() == built.dataVersion())
        .isPresent();
  }
}
