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
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.TableScan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Pushes the minimum and maximum of one input's join key into the scan of the other input, so that
 * rows which cannot match are not shuffled. A table's minimum and maximum are exact, and
 * yesterday's output often covers only a small range of the ids or dates that it is joined on. The
 * two literals move no bytes, so the byte bound is unaffected. Where there is no useful range, the
 * scan still drops the rows whose key is NULL, which would all be routed to one task.
 *
 * <p>It is applied after the tables have been pinned, so it needs no assumption that could go
 * stale.
 */
public final class JoinKeyRangePushdown {
  /** A range that leaves more than this share of a key's own is not worth testing. */
  private static final double WIDEST_SHARE = 0.8;

  /** A key that is NULL in a smaller share of the rows is not worth testing for that. */
  private static final double LEAST_NULL_SHARE = 0.01;

  private final Map<Column, Range> ranges = new HashMap<>();
  private final Set<Column> oftenNull = new HashSet<>();

  private record Range(long min, long max) {
    Range spanning(Range other) {
      return new Range(Math.min(min, other.min), Math.max(max, other.max));
    }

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
    } else if (node.operator() instanceof UnionAll union) {
      note(union);
    }
    return node.withInputs(inputs);
  }

  /**
   * Records the range of each scanned column. A column keeps its id all the way up the plan, and
   * gains no other values than NULL.
   */
  private void note(Scan scan, TableStatistics table) {
    for (int i = 0; i < scan.columns().size(); i++) {
      FieldStatistics field = table.ofField(scan.fields().get(i));
      if (field.min() instanceof Value.Whole(long min)
          && field.max() instanceof Value.Whole(long max)) {
        ranges.put(scan.columns().get(i), new Range(min, max));
      }
      if (field.nulls() > LEAST_NULL_SHARE * table.rows()) {
        oftenNull.add(scan.columns().get(i));
      }
    }
  }

  /** A column of a union has a range if each of its sources has one. */
  private void note(UnionAll union) {
    for (int i = 0; i < union.columns().size(); i++) {
      int position = i;
      List<Column> sources = union.sources().stream().map(input -> input.get(position)).toList();
      if (ranges.keySet().containsAll(sources)) {
        ranges.put(
            union.columns().get(i),
            sources.stream().map(ranges::get).reduce(Range::spanning).orElseThrow());
      }
    }
  }

  private void narrowInputs(Join join, List<PhysicalPlan> inputs) {
    for (Join.Key key : join.keys()) {
      for (JoinSide side : JoinSide.values()) {
        if (!key.nullSafe() && !join.kind().keepsUnmatched(side)) {
          Optional<Range> matchable = Optional.ofNullable(ranges.get(key.on(side.other())));
          inputs.set(
              side.of(List.of(0, 1)), pushDown(side.of(inputs), key.on(side), matchable, false));
        }
      }
    }
  }

  /**
   * Adds conditions to the scans of a column, but only below an exchange. Otherwise the join's
   * runtime filter does better.
   */
  private PhysicalPlan pushDown(
      PhysicalPlan node, Column column, Optional<Range> matchable, boolean moved) {
    if (moved && node.operator() instanceof TableScan(Scan scan, List<RoutingInterval> wanted)) {
      List<Expr> conjuncts = new ArrayList<>(scan.filter().conjuncts());
      conjuncts.addAll(tests(scan, column, matchable));
      return conjuncts.equals(scan.filter().conjuncts())
          ? node
          : new PhysicalPlan(
              new TableScan(scan.withFilter(Expr.and(conjuncts)), wanted),
              List.of(),
              node.delivered(),
              node.estimate());
    }
    Optional<Column> uncast = argumentOfCast(node, column);
    if (uncast.isPresent()) {
      return node.withInputs(
          List.of(pushDown(node.input(), uncast.get(), Optional.empty(), moved)));
    }
    boolean movedBelow = moved || node.operator() instanceof Exchange;
    List<PhysicalPlan> inputs = new ArrayList<>(node.inputs());
    for (int i = 0; i < inputs.size(); i++) {
      Optional<Column> source = sourceIn(node, i, column, moved);
      if (source.isPresent()) {
        inputs.set(i, pushDown(inputs.get(i), source.get(), matchable, movedBelow));
      }
    }
    return node.withInputs(inputs);
  }

  /** A cast has another range than its argument, but is NULL if that is. */
  private static Optional<Column> argumentOfCast(PhysicalPlan node, Column column) {
    if (node.operator() instanceof Project project) {
      for (Project.Assignment assignment : project.assignments()) {
        if (assignment.column().equals(column)
            && assignment.value() instanceof FunctionCall call
            && call.function() == ScalarFunction.CAST
            && call.arguments().getFirst() instanceof Column argument) {
          return Optional.of(argument);
        }
      }
    }
    return Optional.empty();
  }

  /** The column of an input that may be filtered in place of a column of the node's output. */
  private static Optional<Column> sourceIn(
      PhysicalPlan node, int input, Column column, boolean moved) {
    if (node.operator() instanceof UnionAll union) {
      // The parts of a second layout have the union's own columns, and must keep equal filters.
      return Optional.of(union.sources().get(input).get(union.columns().indexOf(column)))
          .filter(source -> moved || !source.equals(column));
    }
    return Optional.of(column)
        .filter(node.inputs().get(input).columns()::contains)
        .filter(
            _ ->
                FilterPushability.through(node.operator(), input, column)
                    != FilterPushability.CLOSED);
  }

  private List<Expr> tests(Scan scan, Column column, Optional<Range> matchable) {
    Range own = ranges.get(column);
    if (own != null && matchable.isPresent() && matchable.get().narrows(own)) {
      return matchable.get().tests(column, own);
    }
    Expr notNull = FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, column);
    return oftenNull.contains(column) && !scan.filter().conjuncts().contains(notNull)
        ? List.of(notNull)
        : List.of();
  }
}
