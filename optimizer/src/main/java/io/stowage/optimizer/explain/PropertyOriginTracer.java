package io.stowage.optimizer.explain;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.PlanWalk;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.property.Distribution;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TablePart;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Traces a distribution or an order down to the table, exchange or sort that it comes from. */
final class PropertyOriginTracer {
  private final JobPlan plan;
  private final TableLookup tables;
  private final PlanPrinter notation;

  private final PlanWalk<Integer, List<String>> sharedDistributions = PlanWalk.byKey();
  private final PlanWalk<Integer, List<String>> sharedOrders = PlanWalk.byKey();

  PropertyOriginTracer(JobPlan plan, TableLookup tables, PlanPrinter notation) {
    this.plan = plan;
    this.tables = tables;
    this.notation = notation;
  }

  String ofDistribution(PhysicalPlan node) {
    return distribution(node).distinct().collect(Collectors.joining(", and "));
  }

  String ofOrder(PhysicalPlan node) {
    return order(node).distinct().collect(Collectors.joining(", and "));
  }

  private Stream<String> distribution(PhysicalPlan node) {
    RowSizeAndCancellationGuard.checkCancelled();
    return switch (node.operator()) {
      case TableScan table -> Stream.of(stored(table));
      case MaterializedScan scan -> ofShared(scan, sharedDistributions, this::distribution);
      case Exchange(ExchangeKind.Align _) -> distribution(node.input());
      case Exchange _ ->
          Stream.of("an exchange below delivers " + notation.distribution(node.distribution()));
      case Values _, GenerateSeries _, RecursiveRows _ ->
          Stream.of("the query makes the rows itself");
      case HashJoin _, MergeJoin _, UnionAll _ ->
          node.inputs().stream()
              .filter(input -> isReplicated(input) == isReplicated(node))
              .flatMap(this::distribution);
      case Filter _,
          Project _,
          Expand _,
          Unnest _,
          HashAggregate _,
          StreamAggregate _,
          PartialAggregate _,
          Fold _,
          Window _,
          SpreadWindow _,
          TopNPerGroup _,
          Limit _,
          TopN _,
          PartialLimit _,
          Sort _,
          ResultSink _,
          TableWrite _,
          DeletionVectorWrite _ ->
          distribution(node.input());
    };
  }

  private Stream<String> order(PhysicalPlan node) {
    return switch (node.operator()) {
      case TableScan table -> Stream.of(stored(table));
      case MaterializedScan scan -> ofShared(scan, sharedOrders, this::order);
      case Sort _, TopN _ ->
          Stream.of(
              "a sort below delivers (%s)".formatted(notation.order(node.delivered().order())));
      case Values _, GenerateSeries _, RecursiveRows _ ->
          Stream.of("the query makes the rows in that order");
      case HashJoin _,
          MergeJoin _,
          UnionAll _,
          Exchange _,
          Filter _,
          Project _,
          Expand _,
          Unnest _,
          HashAggregate _,
          StreamAggregate _,
          PartialAggregate _,
          Fold _,
          Window _,
          SpreadWindow _,
          TopNPerGroup _,
          Limit _,
          PartialLimit _,
          ResultSink _,
          TableWrite _,
          DeletionVectorWrite _ ->
          node.inputs().stream()
              .filter(input -> !input.delivered().order().isEmpty())
              .flatMap(this::order);
    };
  }

  private Stream<String> ofShared(
      MaterializedScan scan,
      PlanWalk<Integer, List<String>> walk,
      Function<PhysicalPlan, Stream<String>> trace) {
    return walk
        .visit(
            scan.outputId(),
            () -> trace.apply(plan.materialized(scan.outputId())).distinct().toList())
        .stream();
  }

  private String stored(TableScan scan) {
    Table table = tables.get(scan.scan().table());
    if (table.isExternal()) {
      return "the files of %s are listed as %s"
          .formatted(table.name(), PlanPrinter.layout(table.layout(), table.fields()));
    }
    String name =
        scan.scan().part() instanceof TablePart.InLayout(String layout)
            ? "layout %s@%d of %s"
                .formatted(layout, table.secondLayout(layout).version(), table.name())
            : NamedStoredJoin.find(table.name(), tables)
                .map(PropertyOriginTracer::nameOf)
                .orElse(table.name() + "@" + table.layoutVersion());
    return "%s is stored %s"
        .formatted(name, PlanPrinter.layout(table.layoutOf(scan.scan().part()), table.fields()));
  }

  private static String nameOf(NamedStoredJoin stored) {
    return "layout %s@%d of %s joined with %s"
        .formatted(
            stored.layout().name(),
            stored.layout().version(),
            stored.table().name(),
            stored.partnerName());
  }

  static boolean isReplicated(PhysicalPlan node) {
    return node.distribution() instanceof Distribution.Replicated;
  }
}
