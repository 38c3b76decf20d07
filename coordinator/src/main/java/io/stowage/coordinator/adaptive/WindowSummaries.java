package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalOperator;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.TableScan;
import io.stowage.model.property.DeliveredProperties;
import io.stowage.model.property.Distribution;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans the stage that summarizes the rows of a {@link SpreadWindow}, and attaches its output. */
final class WindowSummaries {
  private WindowSummaries() {}

  static boolean lacksSummary(PhysicalPlan node) {
    return node.operator() instanceof SpreadWindow spread
        && spread.readsSummary()
        && node.inputs().size() == 1;
  }

  /** Whether reading the rows twice is cheaper than keeping them, and gives the same rows. */
  static boolean canBeReadAgain(PhysicalPlan input) {
    return switch (input.operator()) {
      case TableScan scan -> scan.scan().isRepeatable();
      case MaterializedScan _ -> true;
      case Filter _, Project _ -> canBeReadAgain(input.input());
      case PhysicalOperator _ -> false;
    };
  }

  /** The stage that makes a window's summary. It moves no rows. */
  static PhysicalPlan stageFor(PhysicalPlan window) {
    SpreadWindow spread = (SpreadWindow) window.operator();
    // A range is summarized by a task of the same partition as the one that will compute it.
    PhysicalPlan rows =
        spread.step() == SpreadWindow.Step.TOTALS
            ? narrowed(window.input(), Set.copyOf(spread.totals().inputs()))
            : window.input().withInputs(List.of());
    return PhysicalPlan.scattered(spread.summarizer(), rows);
  }

  /** The window, with the output of that stage for its second input. */
  static PhysicalPlan reading(PhysicalPlan window, StageExecution summary) {
    return window.withInputs(List.of(window.input(), ReadyFragmentFinder.broadcastOf(summary)));
  }

  /** The same rows in no order, without most of the columns that are not wanted. */
  private static PhysicalPlan narrowed(PhysicalPlan rows, Set<Column> wanted) {
    return switch (rows.operator()) {
      case Filter filter ->
          PhysicalPlan.scattered(
              filter, narrowed(rows.input(), plus(wanted, filter.condition().columns())));
      case Project project -> {
        List<Project.Assignment> kept =
            project.assignments().stream().filter(one -> wanted.contains(one.column())).toList();
        yield PhysicalPlan.scattered(
            new Project(kept),
            narrowed(
                rows.input(), plus(Set.of(), kept.stream().flatMap(one -> one.value().columns()))));
      }
      case TableScan(Scan scan, List<RoutingInterval> intervals) -> {
        List<Column> read =
            scan.columns().stream()
                .filter(plus(wanted, scan.filter().columns())::contains)
                .toList();
        List<Integer> fields =
            read.stream().map(column -> scan.fields().get(scan.columns().indexOf(column))).toList();
        yield PhysicalPlan.scattered(
            new TableScan(
                new Scan(scan.table(), read, fields, scan.filter(), scan.part()), intervals));
      }
      case PhysicalOperator leaf -> PhysicalPlan.scattered(leaf);
    };
  }

  private static Set<Column> plus(Set<Column> columns, Stream<Column> more) {
    return Stream.concat(columns.stream(), more).collect(Collectors.toSet());
  }

  /**
   * A stage that sorts a window's rows into ranges, with these bounds. No other stage names its
   * scheme, so nothing has to be planned again.
   */
  static PhysicalPlan withBounds(PhysicalPlan ranges, Scheme scheme) {
    List<ColumnOrLiteral> keys = ((Distribution.Partitioned) ranges.distribution()).keys();
    DeliveredProperties delivered =
        new DeliveredProperties(
            new Distribution.Partitioned(scheme, keys, true), ranges.delivered().order());
    return ranges.operator() instanceof Exchange
        ? new PhysicalPlan(
            new Exchange(new ExchangeKind.Repartition(scheme, keys)),
            ranges.inputs(),
            delivered,
            ranges.estimate())
        : new PhysicalPlan(
            ranges.operator(),
            List.of(withBounds(ranges.input(), scheme)),
            delivered,
            ranges.estimate());
  }
}
