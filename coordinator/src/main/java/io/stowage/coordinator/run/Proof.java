package io.stowage.coordinator.run;

import io.stowage.coordinator.dispatch.Holdings;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.PartialAggregate;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.Sort;
import io.stowage.model.plan.StreamAggregate;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.plan.TopN;
import io.stowage.model.plan.TopNPerGroup;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Measure;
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
record Proof(long rows, Map<Column, Long> columnBytes) {
  private static final Proof NOTHING = new Proof(0, Map.of());

  static Proof of(PhysicalPlan node, Holdings holdings) {
    return switch (node.operator()) {
      case TableScan table ->
          scan(table.scan(), holdings.manifest(table.scan().table()).table().statistics());
      case HeldScan scan -> new Proof(holdings.stage(scan.held()).output().rows(), Map.of());
      case Series series ->
          new Proof(
              series.count(),
              Map.of(series.column(), series.count() * series.column().type().width()));
      case Project _, Sort _, Exchange _ -> of(node.input(), holdings).keeping(node.columns());
      case Window window -> window.rankLimit().isEmpty() ? of(node.input(), holdings) : NOTHING;
      case PhysicalJoin joining -> preserved(joining.join(), node, holdings);
      case Values _,
          Filter _,
          Expand _,
          UnionAll _,
          HashAggregate _,
          StreamAggregate _,
          PartialAggregate _,
          TopNPerGroup _,
          Limit _,
          TopN _,
          PartialLimit _,
          Result _,
          TableWrite _ ->
          NOTHING;
    };
  }

  long bytes() {
    return rows * Measure.ROW_BYTES
        + columnBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  private static Proof scan(Scan scan, TableStatistics table) {
    if (!scan.filter().equals(Literal.TRUE)) {
      return NOTHING;
    }
    Map<Column, Long> bytes = new HashMap<>();
    scan.fields()
        .forEach(
            field ->
                bytes.put(scan.columnOf(field).orElseThrow(), table.fields().get(field).bytes()));
    return new Proof(table.rows(), bytes);
  }

  /** An outer join returns each row of the side that it keeps at least once. */
  private static Proof preserved(Join join, PhysicalPlan node, Holdings holdings) {
    return Stream.of(Side.values())
        .filter(side -> join.kind().pads(side.other()))
        .findFirst()
        .map(side -> of(side.of(node.inputs()), holdings).keeping(join.output()))
        .orElse(NOTHING);
  }

  private Proof keeping(List<Column> columns) {
    Map<Column, Long> kept = new HashMap<>(columnBytes);
    kept.keySet().retainAll(Set.copyOf(columns));
    return new Proof(rows, kept);
  }
}
