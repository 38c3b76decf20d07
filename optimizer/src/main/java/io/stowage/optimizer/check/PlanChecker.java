package io.stowage.optimizer.check;

import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.Table;
import io.stowage.model.table.Tables;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The last word on a plan. It works out on its own what each operator can deliver, and accepts the
 * plan only if every claim follows, every need is met and every exchange is charged to an operator.
 */
public final class PlanChecker {
  private final JobPlan plan;
  private final Map<String, Table> scanned = new LinkedHashMap<>();

  private PlanChecker(JobPlan plan, Tables tables) {
    this.plan = plan;
    plan.held().values().forEach(held -> findTables(held, tables));
    findTables(plan.root(), tables);
  }

  /**
   * What the plan takes for granted about each table that it scans.
   *
   * @throws StowageException naming the operator and the reason, if the plan may be wrong
   */
  public static List<Assumption> check(JobPlan plan, Tables tables) {
    try {
      Placement.check(plan);
      return new PlanChecker(plan, tables).assumptions();
    } catch (Rejection rejection) {
      throw rejection.forUser(plan);
    }
  }

  /** Likewise for a job that has begun. Its tables cannot change, so it may rely on all of them. */
  public static void checkPinned(JobPlan plan, Tables tables) {
    try {
      Placement.check(plan);
      Map<String, Table> scanned = new PlanChecker(plan, tables).scanned;
      Derivation.check(plan, scanned, scanned.keySet());
    } catch (Rejection rejection) {
      throw rejection.forUser(plan);
    }
  }

  /** A data version makes a job stale at every INSERT, so only tables that must have one get it. */
  private List<Assumption> assumptions() {
    Set<String> trusted = new HashSet<>();
    if (!passes(trusted)) {
      trusted.addAll(scanned.keySet());
      Derivation.check(plan, scanned, trusted);
      distrustHalves(List.copyOf(scanned.keySet()), trusted);
    }
    return scanned.values().stream()
        .map(
            table ->
                new Assumption(
                    table.name(),
                    table.layoutVersion(),
                    trusted.contains(table.name())
                        ? OptionalLong.of(table.dataVersion())
                        : OptionalLong.empty()))
        .toList();
  }

  /** Narrows down a group of tables of which the plan needs the contents of at least one. */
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
      Derivation.check(plan, scanned, trusted);
      return true;
    } catch (Rejection rejection) {
      return false;
    }
  }

  private void findTables(PhysicalPlan node, Tables tables) {
    if (node.operator() instanceof TableScan(Scan scan, _)) {
      scanned.computeIfAbsent(scan.table(), tables::get);
    }
    node.inputs().forEach(input -> findTables(input, tables));
  }
}
