package io.stowage.optimizer.transform.rules;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.PlanPath;
import io.stowage.optimizer.transform.TransformationContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Works out, for {@link AggregateBelowJoin}, what can be aggregated at one input of a join tree,
 * and by which keys.
 */
final class EagerAggregationAnalysis {
  private final Aggregate aggregate;

  private final PlanPath path;
  private final boolean padded;

  /** The aggregate's keys and arguments that are computed at the input, and those that are not. */
  private final List<Project.Assignment> computedBelow = new ArrayList<>();

  private final List<Project.Assignment> computedAbove = new ArrayList<>();
  private final Set<Column> available;

  /** The arguments of the sums that read other inputs too. */
  private final Map<AggregateCall, FactoredSum> factored = new LinkedHashMap<>();

  /**
   * Plans for the input at the end of a path.
   *
   * @param computed the expressions between the aggregate and the joins
   */
  EagerAggregationAnalysis(Aggregate aggregate, List<Project.Assignment> computed, PlanPath path) {
    this.aggregate = aggregate;

    this.path = path;
    this.padded = path.passes(PlanPath.PathStep::entersPaddedSide);
    this.available = new HashSet<>(path.node().columns());
    for (Project.Assignment assignment : computed) {
      // Below an outer join, an expression such as coalesce(x, 0) would miss the padded rows.
      boolean movable =
          !padded
              && assignment.value().columns().allMatch(available::contains)
              && RuntimeErrorRisk.of(assignment.value()) == RuntimeErrorRisk.NONE;
      (movable ? computedBelow : computedAbove).add(assignment);
    }
    computedBelow.forEach(assignment -> available.add(assignment.column()));
    for (AggregateCall call : aggregate.calls()) {
      if (isWeighted(call) && call.function() == AggregateFunction.SUM) {
        Column argument = call.argument().orElseThrow();
        Expr value =
            computed.stream()
                .filter(assignment -> assignment.column().equals(argument))
                .map(Project.Assignment::value)
                .findAny()
                .orElse(argument);
        factored.put(call, FactoredSum.of(value, Set.copyOf(path.node().columns())));
      }
    }
    Set<Column> read = columnsOfUpperAggregate().collect(Collectors.toSet());
    computedAbove.removeIf(assignment -> !read.contains(assignment.column()));
  }

  LogicalPlan input() {
    return path.node();
  }

  /**
   * Without keys the lower aggregate would return a row even for no input. A DOUBLE key would merge
   * -0.0 with 0.0, and a plain NUMERIC 1.5 with 1.50, which an expression above may tell apart.
   */
  boolean isValid() {
    return aggregate.calls().stream()
            .allMatch(
                call -> isSplit(call) || isWeighted(call) || call.function().ignoresDuplicates())
        && !keys().isEmpty()
        && keys().stream().noneMatch(key -> key.type().equalValuesMayDiffer());
  }

  /** The input's own columns that the lower aggregate's keys are, or are computed from. */
  List<Column> keySources() {
    Map<Column, Expr> values = new HashMap<>();
    computedBelow.forEach(assignment -> values.put(assignment.column(), assignment.value()));
    return keys().stream()
        .flatMap(key -> values.getOrDefault(key, key).columns())
        .distinct()
        .toList();
  }

  /**
   * The transformed plan.
   *
   * @param extraKeys further keys to group by, among those of the join that the input is
   */
  LogicalPlan plan(List<Column> extraKeys, TransformationContext context) {
    AggregateSplitter splitter = new AggregateSplitter(context);
    for (AggregateCall call : aggregate.calls()) {
      if (isSplit(call)) {
        splitter.split(call, padded);
      } else if (factored.containsKey(call)) {
        splitter.sumInUpper(call, factored.get(call));
      } else if (isWeighted(call)) {
        splitter.countInUpper(call);
      } else {
        splitter.keepInUpper(call);
      }
    }
    LogicalPlan rows =
        !extraKeys.isEmpty() && input().operator() instanceof Join join
            ? LogicalPlanEditor.join(join, input().input(), input().inputs().getLast())
            : input();
    LogicalPlan lower =
        splitter.lowerAggregate(
            Stream.concat(extraKeys.stream(), keys().stream()).distinct().toList(),
            LogicalPlanEditor.extend(rows, computedBelow));
    return splitter.upperAggregate(
        aggregate.keys(),
        LogicalPlanEditor.extend(
            LogicalPlanEditor.replace(path.top(), input(), lower), computedAbove));
  }

  private boolean isSplit(AggregateCall call) {
    return AggregateSplitter.canSplit(call) && call.inputs().allMatch(available::contains);
  }

  /** Whether it is a sum or a count in which a joined group must weigh as much as all its rows. */
  private boolean isWeighted(AggregateCall call) {
    return !padded
        && !isSplit(call)
        && AggregateSplitter.canSplit(call)
        && !call.function().ignoresDuplicates();
  }

  private Stream<Column> columnsOfUpperAggregate() {
    return Stream.concat(
        aggregate.keys().stream(),
        aggregate.calls().stream()
            .filter(call -> !isSplit(call))
            .flatMap(
                call ->
                    factored.containsKey(call)
                        ? Stream.concat(factored.get(call).columnsAbove(), call.filter().stream())
                        : call.inputs()));
  }

  /** Every column of the input that is still read once the split calls are computed. */
  private List<Column> keys() {
    return Stream.of(
            path.columnsRead().stream(),
            columnsOfUpperAggregate(),
            computedAbove.stream().flatMap(assignment -> assignment.value().columns()))
        .flatMap(columns -> columns)
        .filter(available::contains)
        .distinct()
        .toList();
  }
}
