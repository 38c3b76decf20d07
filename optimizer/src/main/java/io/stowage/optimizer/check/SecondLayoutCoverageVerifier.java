package io.stowage.optimizer.check;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that a plan which reads a second layout sees each row of the table exactly once.
 *
 * <p>The layout's own files must be united with its remainder, unless there is none, and with the
 * rows of its omitted keys, unless the filter rejects them all. No part may appear twice in that
 * union, and between a part's scan and the union rows may only be filtered, projected, sorted,
 * moved and materialized.
 */
final class SecondLayoutCoverageVerifier {
  private final JobPlan plan;
  private final Map<String, Table> tables;
  private final Set<Integer> visitedOutputs = new HashSet<>();
  private final Set<PhysicalPlan> unionsOfEqualParts =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<String> readWithoutRemainder = new HashSet<>();
  private final Map<String, Map<String, Long>> versions = new HashMap<>();

  /** A scan, with the conditions and projections that its rows pass on their way up. */
  private record Branch(TableScan leaf, Set<Expr> conditions, List<Project> projections) {
    Scan scan() {
      return leaf.scan();
    }

    /** Whether every row of this branch would also be a row of the other, were it in its part. */
    boolean isAsStrictAs(Branch other) {
      return scan().columns().equals(other.scan().columns())
          && scan().fields().equals(other.scan().fields())
          && conditions.containsAll(other.conditions)
          && projections.equals(other.projections);
    }
  }

  /** Checks a plan, and throws a {@link PlanRejection} if it may lose or repeat rows. */
  SecondLayoutCoverageVerifier(JobPlan plan, Map<String, Table> tables) {
    this.plan = plan;
    this.tables = tables;
    visit(plan.root());
  }

  /** The version of each second layout of a table that the plan reads a part of. */
  Map<String, Long> versionsOf(String table) {
    return versions.getOrDefault(table, Map.of());
  }

  /** Whether the plan would miss rows that were inserted into a table before it begins. */
  boolean needsDataVersion(String table) {
    return readWithoutRemainder.contains(table);
  }

  /**
   * Whether a node is a union of one table's parts that are all treated alike. The facts about its
   * first input were derived for the whole table, so they then hold for the union too.
   */
  boolean keepsFactsOfFirstInput(PhysicalPlan node) {
    return unionsOfEqualParts.contains(node);
  }

  private void visit(PhysicalPlan node) {
    List<Branch> parts = partsUnitedBy(node);
    if (!parts.isEmpty()) {
      check(parts);
      List<Column> columns = node.columns();
      if (parts.stream().allMatch(part -> part.isAsStrictAs(parts.getFirst()))
          && ((UnionAll) node.operator()).sources().stream().allMatch(columns::equals)) {
        unionsOfEqualParts.add(node);
      }
    } else if (node.operator() instanceof TableScan) {
      check(List.of(branch(node).orElseThrow()));
    } else {
      for (MaterializedScan scan : RecursiveRows.scansOf(node.operator()).toList()) {
        PhysicalPlan output = plan.materialized().get(scan.outputId());
        if (output != null && visitedOutputs.add(scan.outputId())) {
          visit(output);
        }
      }
      node.inputs().forEach(this::visit);
    }
  }

  /** The inputs of a union that supplements a layout's files; for any other node, none. */
  private List<Branch> partsUnitedBy(PhysicalPlan node) {
    if (!(node.operator() instanceof UnionAll)) {
      return List.of();
    }
    List<Branch> branches =
        node.inputs().stream().flatMap(input -> branch(input).stream()).toList();
    boolean supplements =
        branches.stream()
            .map(branch -> branch.scan().part())
            .anyMatch(
                part ->
                    part instanceof TablePart.Remainder || part instanceof TablePart.OmittedKeys);
    return supplements && branches.size() == node.inputs().size() ? branches : List.of();
  }

  private Optional<Branch> branch(PhysicalPlan top) {
    Set<Expr> conditions = new HashSet<>();
    List<Project> projections = new ArrayList<>();
    PhysicalPlan node = top;
    while (true) {
      switch (node.operator()) {
        case TableScan leaf -> {
          conditions.addAll(leaf.scan().filter().conjuncts());
          return Optional.of(new Branch(leaf, conditions, projections));
        }
        case MaterializedScan scan when isWholeOutput(scan) -> {
          node = plan.materialized(scan.outputId());
          continue;
        }
        case Filter filter -> conditions.addAll(filter.condition().conjuncts());
        case Project project -> projections.add(project);
        case Sort _, Exchange _ -> {}
        case PhysicalOperator _ -> {
          return Optional.empty();
        }
      }
      node = node.input();
    }
  }

  private boolean isWholeOutput(MaterializedScan scan) {
    PhysicalPlan output = plan.materialized().get(scan.outputId());
    return output != null && scan.equals(MaterializedScan.whole(scan.outputId(), output.columns()));
  }

  private void check(List<Branch> parts) {
    Branch first = parts.getFirst();
    try {
      if (first.scan().part() instanceof TablePart.OfLayout part) {
        Table table = Objects.requireNonNull(tables.get(first.scan().table()));
        SecondLayout layout =
            table
                .findSecondLayout(part.layout())
                .filter(found -> !found.isJoin())
                .orElseThrow(() -> new PlanRejection("the table has no such layout"));
        versions
            .computeIfAbsent(table.name(), _ -> new HashMap<>())
            .put(layout.name(), layout.version());
        checkCoverage(table, layout, parts);
      } else {
        PlanRejection.require(parts.size() == 1, "it unites a whole table with a part of it");
      }
    } catch (PlanRejection rejection) {
      throw rejection.at(first.leaf());
    }
  }

  private void checkCoverage(Table table, SecondLayout layout, List<Branch> parts) {
    Scan first = parts.getFirst().scan();
    PlanRejection.require(
        first.part() instanceof TablePart.InLayout, "it is not united with the layout's own files");
    PlanRejection.require(
        layout.fields().containsAll(first.fields()), "it reads a field that the layout lacks");
    Map<TablePart, Scan> scans = new HashMap<>();
    for (Branch part : parts) {
      Scan scan = part.scan();
      PlanRejection.require(
          scan.table().equals(table.name())
              && scan.part() instanceof TablePart.OfLayout own
              && own.layout().equals(layout.name())
              && scans.put(scan.part(), scan) == null,
          "it is united with rows that are not a further part of the same layout");
    }
    if (!scans.containsKey(new TablePart.Remainder(layout.name()))) {
      PlanRejection.require(
          !layout.lags(), "it leaves out the rows that the layout does not cover");
      readWithoutRemainder.add(table.name());
    }
    Scan omitted = scans.get(new TablePart.OmittedKeys(layout.name()));
    if (omitted != null) {
      PlanRejection.require(
          !layout.omittedKeys().isEmpty()
              && omitted
                  .columnOf(layout.firstKeyField())
                  .filter(key -> omitted.filter().conjuncts().contains(layout.omits(key)))
                  .isPresent(),
          "the rows that the layout stores are also read from the table");
    } else {
      PlanRejection.require(
          layout.omittedKeys().stream()
              .allMatch(value -> rejects(first, layout.firstKeyField(), value)),
          "it leaves out the rows of the keys that the layout omits");
    }
  }

  /** Whether a scan's filter fails for every row that has this value in a field. */
  static boolean rejects(Scan scan, int field, Value value) {
    Optional<Column> key = scan.columnOf(field);
    if (key.isEmpty()) {
      return false;
    }
    VerifiedFacts facts = new VerifiedFacts(new FactVariableRegistry());
    ExpressionFactRules.addTrue(scan.filter(), facts);
    return value.equals(Value.NULL)
        ? facts.isNotNull(key.get())
        : facts.constantsOf(key.get()).anyMatch(only -> Value.compare(only.value(), value) != 0);
  }
}
