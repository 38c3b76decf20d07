package io.stowage.optimizer.fold;

import com.google.common.collect.Lists;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.GenerateSeries;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Unnest;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.optimizer.estimate.OutputEstimate;
import io.stowage.optimizer.memo.PlannerTableView;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Guesses whether rows can agree in some columns. It asks the statistics of whole tables, and not
 * the estimates of what filters and joins leave, which miss keys that are busy in several tables.
 */
final class RepeatedKeys {
  /** Columns count as unique if a table has so many different values for each row. */
  private static final double LEAST_VALUES_PER_ROW = 0.9;

  /** Beyond so many operators the rows are taken to repeat, which bounds the work. */
  private static final int DEEPEST = 24;

  private record Question(Set<Column> columns, int depth) {}

  private final PlannerTableView tables;
  private final Map<Integer, LogicalPlan> shared;

  /** A join asks about its input for each of its sides, which would double with every join. */
  private final IdentityHashMap<LogicalPlan, Map<Question, Boolean>> answers =
      new IdentityHashMap<>();

  RepeatedKeys(PlannerTableView tables, Map<Integer, LogicalPlan> shared) {
    this.tables = tables;
    this.shared = shared;
  }

  boolean areUnique(Collection<Column> columns, LogicalPlan plan) {
    answers.clear();
    return areUnique(Set.copyOf(columns), plan, DEEPEST);
  }

  private boolean areUnique(Set<Column> columns, LogicalPlan plan, int depth) {
    Map<Question, Boolean> known = answers.computeIfAbsent(plan, _ -> new HashMap<>());
    return known.computeIfAbsent(new Question(columns, depth), _ -> derive(columns, plan, depth));
  }

  private boolean derive(Set<Column> columns, LogicalPlan plan, int depth) {
    RowSizeAndCancellationGuard.checkCancelled();
    return depth > 0
        && switch (plan.operator()) {
          case Scan scan -> holdUniqueKey(columns, scan) || haveManyValues(columns, scan);
          case MaterializedScan scan -> {
            LogicalPlan source = shared.get(scan.outputId());
            yield source != null
                && areUnique(
                    sources(
                        columns,
                        scan.columns(),
                        Lists.transform(scan.positions(), source.columns()::get)),
                    source,
                    depth / 2);
          }
          case Project project ->
              areUnique(
                  sources(
                      columns,
                      plan.columns(),
                      Lists.transform(project.assignments(), Project.Assignment::value)),
                  plan.input(),
                  depth - 1);
          case Window window
              when window.rankLimit().filter(Window.RankLimit::isOneRow).isPresent()
                  && columns.containsAll(window.keys()) ->
              true;
          case Filter _, Window _, Limit _ -> areUnique(columns, plan.input(), depth - 1);
          case Aggregate aggregate ->
              columns.containsAll(aggregate.keys())
                  || plan.input()
                      .nodes()
                      .filter(node -> node.columns().containsAll(aggregate.keys()))
                      .reduce((_, lower) -> lower)
                      .filter(source -> areUnique(columns, source, depth - 1))
                      .isPresent();
          case Join join when join.kind().isFilter() -> areUnique(columns, plan.input(), depth - 1);
          case Join join ->
              Stream.of(JoinSide.values())
                  .anyMatch(side -> staysUnique(columns, join, side, plan.inputs(), depth - 1));
          case Values _, GenerateSeries _ -> true;
          case RecursiveRows _, Expand _, Unnest _, UnionAll _, ResultSink _, LogicalWrite _ ->
              false;
        };
  }

  /**
   * Estimates never find several columns unique together. No answer depends on a guess, so every
   * planner may use the table's keys for it.
   */
  private boolean holdUniqueKey(Set<Column> columns, Scan scan) {
    return tables.tables().get(scan.table()).uniqueKeys().stream()
        .anyMatch(
            key ->
                key.stream()
                    .allMatch(field -> scan.columnOf(field).filter(columns::contains).isPresent()));
  }

  private boolean haveManyValues(Set<Column> columns, Scan scan) {
    OutputEstimate rows = tables.storedRowsOf(scan);
    return rows.groups(scan.columns().stream().filter(columns::contains).toList())
        >= LEAST_VALUES_PER_ROW * rows.rows();
  }

  /** Whether the columns tell one side's rows apart, and each of those has one partner at most. */
  private boolean staysUnique(
      Set<Column> columns, Join join, JoinSide side, List<LogicalPlan> inputs, int depth) {
    Set<Column> own = new HashSet<>(columns);
    join.keys().stream()
        .filter(key -> columns.contains(key.on(side.other())))
        .forEach(key -> own.add(key.on(side)));
    own.retainAll(side.of(inputs).columns());
    return !own.isEmpty()
        && areUnique(own, side.of(inputs), depth)
        && areUnique(Set.copyOf(join.keysOn(side.other())), side.other().of(inputs), depth);
  }

  private static Set<Column> sources(
      Set<Column> columns, List<Column> defined, List<? extends Expr> values) {
    return IntStream.range(0, defined.size())
        .filter(i -> columns.contains(defined.get(i)))
        .boxed()
        .flatMap(i -> values.get(i).columns())
        .collect(Collectors.toSet());
  }
}
