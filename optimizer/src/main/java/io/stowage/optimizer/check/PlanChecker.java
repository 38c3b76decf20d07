package io.stowage.optimizer.check;

import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableVersionAssumption;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Verifies a physical plan independently of the search. It derives on its own what each operator
 * delivers, and accepts the plan only if every claimed property follows, every operator's
 * requirements are met, and every exchange stands where the naive plan has one.
 */
public final class PlanChecker {
  private final JobPlan plan;
  private final Map<String, Table> scanned = new LinkedHashMap<>();
  private final SecondLayoutCoverageVerifier secondLayouts;
  private final StoredJoinVersionVerifier storedJoins;

  private PlanChecker(JobPlan plan, TableLookup tables) {
    this.plan = plan;
    plan.materialized().values().forEach(materialized -> findTables(materialized, tables));
    findTables(plan.root(), tables);
    secondLayouts = new SecondLayoutCoverageVerifier(plan, scanned);
    storedJoins = new StoredJoinVersionVerifier(plan, tables);
  }

  /**
   * Checks a plan, and returns the versions that it relies on for each table that it scans.
   *
   * @throws StowageException naming the operator and the reason, if the plan may be wrong
   */
  public static List<TableVersionAssumption> check(JobPlan plan, TableLookup tables) {
    try {
      OperatorPositionVerifier.check(plan);
      PlanChecker checker = new PlanChecker(plan, tables);
      return checker.storedJoins.inTermsOfTables(checker.assumptions());
    } catch (PlanRejection rejection) {
      throw rejection.forUser(plan);
    }
  }

  /**
   * Checks the plan of a job that has begun. Its tables are pinned, so it may rely on the contents
   * of all of them.
   */
  public static void checkPinned(JobPlan plan, TableLookup tables) {
    try {
      OperatorPositionVerifier.check(plan);
      PlanChecker checker = new PlanChecker(plan, tables);
      checker.verify(checker.scanned.keySet());
    } catch (PlanRejection rejection) {
      throw rejection.forUser(plan);
    }
  }

  /** Whether the claims of such a plan hold, for a change that a job can do without. */
  public static boolean acceptsPinned(JobPlan plan, TableLookup tables) {
    try {
      OperatorPositionVerifier.check(plan);
    } catch (PlanRejection rejection) {
      return false;
    }
    PlanChecker checker = new PlanChecker(plan, tables);
    return checker.passes(checker.scanned.keySet());
  }

  /** Checks, in addition, that a plan which writes a table's own rows again keeps their order. */
  public static void checkRewrite(JobPlan plan, Table table) {
    try {
      RewriteOrderVerifier.check(plan, table);
    } catch (PlanRejection rejection) {
      throw rejection.forUser(plan);
    }
  }

  /**
   * Relying on a data version makes a job stale at every INSERT, so it is listed only for tables
   * whose contents the plan needs.
   */
  private List<TableVersionAssumption> assumptions() {
    Set<String> trusted = new HashSet<>();
    if (!passes(trusted)) {
      trusted.addAll(scanned.keySet());
      verify(trusted);
      distrustHalves(List.copyOf(scanned.keySet()), trusted);
    }
    return scanned.values().stream()
        .filter(table -> !table.isExternal())
        .map(
            table ->
                new TableVersionAssumption(
                    table.name(),
                    table.layoutVersion(),
                    trusted.contains(table.name()) || secondLayouts.needsDataVersion(table.name())
                        ? OptionalLong.of(table.dataVersion())
                        : OptionalLong.empty(),
                    secondLayouts.versionsOf(table.name())))
        .toList();
  }

  /**
   * Bisects a group of tables, of which the plan needs the contents of at least one, and stops
   * trusting the others.
   */
  private void distrustHalves(List<String> group, Set<String> trusted) {
    if (group.size() == 1) {
      return;
    }
    int middle = group.size() / 2;
    for (List<String> half :
        List.of(group.subList(0, middle), group.subList(middle, group.size()))) {
      half.forEach(trusted::remove);
      if (!passes(trusted)) {
        trusted.addAll(half);
        distrustHalves(half, trusted);
      }
    }
  }

  private boolean passes(Set<String> trusted) {
    try {
      verify(trusted);
      return true;
    } catch (PlanRejection rejection) {
      return false;
    }
  }

  private void verify(Set<String> trusted) {
    PlanVerificationPass.check(plan, scanned, trusted, secondLayouts);
  }

  private void findTables(PhysicalPlan node, TableLookup tables) {
    if (node.operator() instanceof TableScan(Scan scan, _)) {
      scanned.computeIfAbsent(scan.table(), tables::get);
    }
    node.inputs().forEach(input -> findTables(input, tables));
  }
}
