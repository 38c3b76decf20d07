package io.stowage.coordinator.adaptive;

import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.DeletionVectorWrite;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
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
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.type.DataSize;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A lower bound on a plan node's output that is known without running it, such as the size of an
 * unfiltered table.
 *
 * @param columnBytes the bytes of each column for which a bound is known, in the measure of the
 *     byte bound
 */
record OutputSizeLowerBound(long rows, Map<Column, Long> columnBytes) {
  private static final OutputSizeLowerBound NOTHING = new OutputSizeLowerBound(0, Map.of());

  static OutputSizeLowerBound of(PhysicalPlan node, AttemptDataTracker data) {
    return switch (node.operator()) {
      case TableScan table when data.manifestOf(table.scan()).table().isExternal() -> NOTHING;
      case TableScan table ->
          scan(data.asStored(table.scan()), data.manifestOf(table.scan()).table());
      case MaterializedScan scan ->
          new OutputSizeLowerBound(data.stage(scan.outputId()).output().rows(), Map.of());
      case RecursiveRows _ -> NOTHING;
      case GenerateSeries series ->
          new OutputSizeLowerBound(
              series.count(),
              Map.of(series.column(), series.count() * series.column().type().width()));
      case Project _, Sort _, Exchange _ -> of(node.input(), data).keeping(node.columns());
      case Window window -> window.rankLimit().isEmpty() ? of(node.input(), data) : NOTHING;
      case SpreadWindow spread ->
          spread.step() == SpreadWindow.Step.SUMMARY ? NOTHING : of(node.input(), data);
      case PhysicalJoin joining -> preserved(joining.join(), node, data);
      case Values _,
          Filter _,
          Expand _,
          Unnest _,
          UnionAll _,
          HashAggregate _,
          StreamAggregate _,
          PartialAggregate _,
          Fold _,
          TopNPerGroup _,
          Limit _,
          TopN _,
          PartialLimit _,
          ResultSink _,
          TableWrite _,
          DeletionVectorWrite _ ->
          NOTHING;
    };
  }

  long bytes() {
    return rows * DataSize.ROW_BYTES
        + columnBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  private static OutputSizeLowerBound scan(Scan scan, Table table) {
    if (!scan.filter().equals(Literal.TRUE)) {
      return NOTHING;
    }
    Map<Column, Long> bytes = new HashMap<>();
    scan.fields()
        .forEach(
            field ->
                bytes.put(scan.columnOf(field).orElseThrow(), provenBytes(table, field, scan)));
    return new OutputSizeLowerBound(table.statistics().rows(), bytes);
  }

  /** Without a count, all that is known is that each value has at least its type's width. */
  private static long provenBytes(Table table, int field, Scan scan) {
    FieldStatistics statistics = table.statistics().ofField(field);
    if (table.hasExactBytes(field)) {
      return statistics.bytes();
    }
    return statistics.nulls() > 0
        ? 0
        : table.statistics().rows() * scan.columnOf(field).orElseThrow().type().width();
  }

  /** An outer join returns each row of the side that it keeps at least once. */
  private static OutputSizeLowerBound preserved(
      Join join, PhysicalPlan node, AttemptDataTracker data) {
    return Stream.of(JoinSide.values())
        .filter(side -> join.kind().pads(side.other()))
        .findFirst()
        .map(side -> of(side.of(node.inputs()), data).keeping(join.output()))
        .orElse(NOTHING);
  }

  private OutputSizeLowerBound keeping(List<Column> columns) {
    Map<Column, Long> kept = new HashMap<>(columnBytes);
    kept.keySet().retainAll(Set.copyOf(columns));
    return new OutputSizeLowerBound(rows, kept);
  }
}
