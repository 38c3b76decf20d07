package io.stowage.optimizer.prune;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.FilterPushability;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.PhysicalJoin;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Pushes the minimum and maximum of one input's join key into the scan of the other input, so that
 * rows which cannot match are not shuffled. A table's minimum and maximum are exact, and
 * yesterday's output often covers only a small range of the ids or dates that it is joined on. The
 * two literals move no bytes, so the byte bound is unaffected.
 *
 * <p>It is applied after the tables have been pinned, so it needs no assumption that could go
 * stale.
 */
public final class JoinKeyRangePushdown {
  /** A range that leaves more than this share of a key's own is not worth testing. */
  private static final double WIDEST_SHARE = 0.8;

  private final Map<Column, Range> ranges = new HashMap<>();

  private record Range(long min, long max) {
    boolean narrows(Range own) {
      double shared = (double) Math.min(max, own.max) - (double) Math.max(min, own.min);
      return shared < WIDEST_SHARE * ((double) own.max - (double) own.min);
    }

    /**
     * The conditions that restrict a column to this range. They are clamped to the column's own
     * range, because the other key's type may be wider.
     */
    List<Expr> tests(Column column, Range own) {
      if (min > own.max || max < own.min) {
        return List.of(test(ScalarFunction.LESS, column, own.min));
      }
      return List.of(
          test(ScalarFunction.GREATER_OR_EQUAL, column, Math.max(min, own.min)),
          test(ScalarFunction.LESS_OR_EQUAL, column, Math.min(max, own.max)));
    }

    private static Expr test(ScalarFunction comparison, Column column, long bound) {
      return FunctionCall.predicate(
          comparison, column, new Literal(new Value.Whole(bound), column.type()));
    }
  }

  private JoinKeyRangePushdown() {}

  public static JobPlan apply(JobPlan plan, TableLookup tables) {
    SequencedMap<Integer, PhysicalPlan> materialized = new LinkedHashMap<>();
    plan.materialized()
        .forEach(
            (id, tree) -> materialized.put(id, new JoinKeyRangePushdown().narrowed(tree, tables)));
    return new JobPlan(materialized, new JoinKeyRangePushdown().narrowed(plan.root(), tables));
  }

  private PhysicalPlan narrowed(PhysicalPlan node, TableLookup tables) {
    if (node.operator() instanceof TableScan(Scan scan, List<RoutingInterval> _)) {
      note(scan, tables.get(scan.table()).statistics());
    }
    List<PhysicalPlan> inputs = new ArrayList<>();
    node.inputs().forEach(input -> inputs.add(narrowed(input, tables)));
    if (node.operator() instanceof PhysicalJoin joining) {
      narrowInputs(joining.join(), inputs);
    }
    return node.withInputs(inputs);
  }

  /**
   * Records the range of each scanned column. A column keeps its id all the way up the plan, and
   * gains no other values than NULL.
   */
  private void note(Scan scan, TableStatistics table) {
    for (int i = 0; i < scan.columns().size(); i++) {
      FieldStatistics field = table.fields().get(scan.fields().get(i));
      if (field.min() instanceof Value.Whole(long min)
          && field.max() instanceof Value.Whole(long max)) {
        ranges.put(scan.columns().get(i), new Range(min, max));
      }
    }
  }

  private void narrowInputs(Join join, List<PhysicalPlan> inputs) {
    for (Join.Key key : join.keys()) {
      for (JoinSide side : JoinSide.values()) {
        Column column = key.on(side);
        Range own = ranges.get(column);
        Range other = ranges.get(key.on(side.other()));
        if (!key.nullSafe()
            && !join.kind().keepsUnmatched(side)
            && own != null
            && other != null
            && other.narrows(own)) {
          inputs.set(
              side.of(List.of(0, 1)),
              pushDown(side.of(inputs), column, other.tests(column, own), false));
        }
      }
    }
  }

  /**
   * Adds the conditions to the scan of a column, but only below an exchange. Otherwise the join's
   * runtime filter does better.
   */
  private static PhysicalPlan pushDown(
      PhysicalPlan node, Column column, List<Expr> tests, boolean moved) {
    if (moved && node.operator() instanceof TableScan(Scan scan, List<RoutingInterval> wanted)) {
      Expr filter =
          Expr.and(Stream.concat(scan.filter().conjuncts().stream(), tests.stream()).toList());
      Scan narrower = scan.withFilter(filter);
      return new PhysicalPlan(
          new TableScan(narrower, wanted), List.of(), node.delivered(), node.estimate());
    }
    List<PhysicalPlan> inputs = new ArrayList<>(node.inputs());
    for (int i = 0; i < inputs.size(); i++) {
      if (inputs.get(i).columns().contains(column)
          && FilterPushability.through(node.operator(), i, column) != FilterPushability.CLOSED) {
        inputs.set(
            i,
            pushDown(inputs.get(i), column, tests, moved || node.operator() instanceof Exchange));
      }
    }
    return node.withInputs(inputs);
  }
}
