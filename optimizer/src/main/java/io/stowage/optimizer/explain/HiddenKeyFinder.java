package io.stowage.optimizer.explain;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.TableScan;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Finds the casts and other expressions that hide a table's layout from an exchange or a sort. If
 * {@code shipments} is partitioned by its INTEGER {@code id}, and is joined on {@code id::text},
 * the texts hash differently from the numbers, and so every row moves. This traces the exchange's
 * key down to the cast, and the cast's argument down to the table's partition key.
 */
final class HiddenKeyFinder {
  private final JobPlan plan;
  private final TableLookup tables;
  private final PlanPrinter printer;
  private final Map<Column, Expr> definitions = new HashMap<>();
  private final Map<Column, Scan> scans = new HashMap<>();

  private HiddenKeyFinder(JobPlan plan, TableLookup tables, PlanPrinter printer) {
    this.plan = plan;
    this.tables = tables;
    this.printer = printer;
  }

  /**
   * A sentence for each key of an exchange or a sort that hides one of a table. None for other
   * nodes.
   */
  static List<String> hints(
      PhysicalPlan node, JobPlan plan, TableLookup tables, PlanPrinter printer) {
    List<? extends Expr> keys;
    if (node.operator() instanceof Exchange(ExchangeKind.Repartition repartition)) {
      keys = repartition.keys();
    } else if (node.operator() instanceof Sort sort) {
      keys = List.of(sort.order().getFirst().column());
    } else {
      return List.of();
    }
    HiddenKeyFinder finder = new HiddenKeyFinder(plan, tables, printer);
    // A table's layout is of no use above an exchange.
    PlanWalk.reachable(
            node.input(), it -> it.operator() instanceof Exchange ? List.of() : plan.sourcesOf(it))
        .forEach(finder::collect);
    return keys.stream()
        .flatMap(key -> finder.hint(key, node.operator() instanceof Sort).stream())
        .toList();
  }

  private void collect(PhysicalPlan node) {
    if (node.operator() instanceof Project project) {
      project.assignments().forEach(each -> define(each.column(), each.value()));
    } else if (node.operator() instanceof TableScan(Scan scan, var _)) {
      scan.columns().forEach(column -> scans.put(column, scan));
    } else if (node.operator() instanceof MaterializedScan scan) {
      List<Column> stored = plan.materialized(scan.outputId()).columns();
      for (int i = 0; i < scan.columns().size(); i++) {
        define(scan.columns().get(i), stored.get(scan.positions().get(i)));
      }
    }
  }

  private void define(Column column, Expr value) {
    if (!column.equals(value)) {
      definitions.put(column, value);
    }
  }

  private Expr withoutRenames(Expr expr) {
    Expr source = expr;
    // The count ends the loop even if a plan should ever rename two columns to each other.
    for (int steps = 0; steps <= definitions.size() && source instanceof Column column; steps++) {
      source = definitions.getOrDefault(column, column);
    }
    return source;
  }

  private Optional<String> hint(Expr key, boolean sorts) {
    if (!(withoutRenames(key) instanceof FunctionCall call)) {
      return Optional.empty();
    }
    List<Column> read = call.columns().distinct().toList();
    if (read.size() != 1
        || !(withoutRenames(read.getFirst()) instanceof Column column)
        || !scans.containsKey(column)) {
      return Optional.empty();
    }
    Scan scan = Objects.requireNonNull(scans.get(column));
    Table table = tables.get(scan.table());
    Layout layout = table.layoutOf(scan.part());
    int field = scan.fields().get(scan.columns().indexOf(column));
    boolean isKey =
        sorts
            ? !layout.order().isEmpty() && layout.order().getFirst().field() == field
            : layout.partitioning() instanceof TablePartitioning.Partitioned partitioned
                && partitioned.keys().contains(field);
    return isKey
        ? Optional.of(
            "%s prevents reuse: %s is %s by %s, which is %s, but the key here is %s"
                .formatted(
                    call.function() == ScalarFunction.CAST ? "a cast" : "an expression",
                    table.name(),
                    sorts ? "sorted" : "partitioned",
                    table.fields().get(field).name(),
                    column.type(),
                    printer.expr(call)))
        : Optional.empty();
  }
}
