package io.stowage.sql.subquery;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Frame;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Result;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Series;
import io.stowage.model.plan.Side;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.plan.Window;
import io.stowage.model.plan.Write;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Windowing;
import io.stowage.sql.typing.Logic;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lifts the conditions that mention outer columns out of a subquery, to become those of a join. An
 * equality also passes an aggregate, a window or a limit, by becoming one of its keys. This gives
 * the plans of the textbooks, which read the outer query once; where it fails, nothing is returned.
 */
public record PullUp(ColumnIds ids, Set<Column> outer) {
  public Optional<Candidates> from(LogicalPlan plan) {
    if (!isCorrelated(plan)) {
      return Optional.of(new Candidates(plan, List.of()));
    }
    return switch (plan.operator()) {
      case Filter filter -> from(plan.input()).map(input -> filter(input, filter.condition()));
      case Project project when !mentionsOuter(project) ->
          from(plan.input()).map(input -> project(input, project));
      case Join join -> join(plan, join);
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          byKeys(
              plan.input(),
              (input, keys) ->
                  input.add(Aggregate.of(union(keys, aggregate.keys()), aggregate.calls())));
      case Window window ->
          byKeys(
              plan.input(),
              (input, keys) ->
                  input.add(
                      new Window(
                          union(keys, window.keys()),
                          window.order(),
                          window.calls(),
                          Optional.empty())));
      case Limit limit -> byKeys(plan.input(), (input, keys) -> limitEach(input, keys, limit));
      case Project _, Aggregate _, Expand _, UnionAll _ -> Optional.empty();
      case Scan _, HeldScan _, Values _, Series _, Result _, Write _ -> Optional.empty();
    };
  }

  /**
   * Joins a subquery that has exactly one row, projections over an aggregate without keys. Outer
   * rows without a group get NULLs from the join, and only then are the projections computed.
   */
  public Optional<PlanBuilder> joinOneRow(PlanBuilder left, LogicalPlan right) {
    if (right.operator() instanceof Project project) {
      List<Assignment> computed = project.assignments().stream().filter(a -> !a.isKept()).toList();
      return joinOneRow(left, right.input()).map(joined -> joined.extend(computed));
    }
    if (!(right.operator() instanceof Aggregate aggregate)) {
      return right.equals(PlanBuilder.oneRow()) ? Optional.of(left) : Optional.empty();
    }
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Column output = call.output();
      if (call.function() == AggregateFunction.COUNT) {
        output = ids.like(output);
        counts.add(new Assignment(call.output(), Logic.coalesce(output, Literal.bigint(0))));
      }
      calls.add(new AggregateCall(output, call.function(), call.argument(), call.filter()));
    }
    return byKeys(right.input(), (input, keys) -> input.add(Aggregate.of(keys, calls)))
        .map(groups -> left.join(JoinKind.LEFT, groups.plan(), groups.conditions()).extend(counts));
  }

  private Candidates filter(Candidates input, Expr condition) {
    Map<Boolean, List<Expr>> lifted =
        condition.conjuncts().stream().collect(Collectors.partitioningBy(this::mentionsOuter));
    LogicalPlan plan =
        new PlanBuilder(ids, input.plan()).filter(lifted.getOrDefault(false, List.of())).build();
    return new Candidates(plan, input.conditions()).and(lifted.getOrDefault(true, List.of()));
  }

  private Candidates project(Candidates input, Project project) {
    Stream<Assignment> needed =
        input.conditions().stream()
            .flatMap(Expr::columns)
            .filter(this::isInner)
            .map(Assignment::keep);
    Project wider =
        new Project(Stream.concat(project.assignments().stream(), needed).distinct().toList());
    return new Candidates(LogicalPlan.of(wider, input.plan()), input.conditions());
  }

  private Optional<Candidates> join(LogicalPlan plan, Join join) {
    LogicalPlan right = plan.inputs().getLast();
    boolean inner = join.kind() == JoinKind.INNER;
    if (!inner && (join.kind().pads(Side.LEFT) || isCorrelated(right) || mentionsOuter(join))) {
      return Optional.empty();
    }
    return from(plan.input())
        .flatMap(
            a ->
                from(right)
                    .map(
                        b -> {
                          List<Expr> stays = inner ? List.of() : join.residual().conjuncts();
                          LogicalPlan joined =
                              new PlanBuilder(ids, a.plan())
                                  .join(join.kind(), b.plan(), stays)
                                  .build();
                          Candidates both =
                              new Candidates(joined, a.conditions()).and(b.conditions());
                          return inner ? filter(both, join.residual()) : both;
                        }));
  }

  /** Lifts equalities out of a plan, over an operator that is then run for each of their values. */
  private Optional<Candidates> byKeys(
      LogicalPlan input, BiConsumer<PlanBuilder, List<Column>> operator) {
    Candidates pulled = from(input).orElse(null);
    if (pulled == null) {
      return Optional.empty();
    }
    PlanBuilder plan = new PlanBuilder(ids, pulled.plan());
    Set<Column> keys = new LinkedHashSet<>();
    List<Expr> conditions = new ArrayList<>();
    for (Expr condition : pulled.conditions()) {
      Comparison equality =
          Comparison.of(condition, this::isInner).filter(Comparison::isEquality).orElse(null);
      if (condition.columns().noneMatch(this::isInner)) {
        conditions.add(condition);
      } else if (equality != null) {
        Column key = plan.column(equality.inner());
        keys.add(key);
        conditions.add(equality.with(key));
      } else {
        return Optional.empty();
      }
    }
    operator.accept(plan, List.copyOf(keys));
    return Optional.of(new Candidates(plan.build(), conditions));
  }

  private void limitEach(PlanBuilder input, List<Column> keys, Limit limit) {
    Windowing window = new Windowing(input, keys, limit.order());
    Expr number = window.call("row_number", List.of(), () -> Frame.WHOLE).value();
    window.finish();
    if (limit.offset() > 0) {
      input.filter(
          List.of(Call.predicate(ScalarFunction.GREATER, number, Literal.bigint(limit.offset()))));
    }
    input.filter(
        List.of(Call.predicate(ScalarFunction.LESS_OR_EQUAL, number, Literal.bigint(limit.end()))));
  }

  private boolean isCorrelated(LogicalPlan plan) {
    return !outer.isEmpty()
        && plan.nodes().map(LogicalPlan::operator).anyMatch(this::mentionsOuter);
  }

  /** Other operators read only columns of their inputs; {@link PlanBuilder} sees to that. */
  private boolean mentionsOuter(LogicalOperator operator) {
    return (operator instanceof Filter filter && mentionsOuter(filter.condition()))
        || (operator instanceof Join join && mentionsOuter(join.residual()))
        || (operator instanceof Project project
            && project.assignments().stream().anyMatch(a -> mentionsOuter(a.value())));
  }

  private boolean mentionsOuter(Expr expr) {
    return expr.columns().anyMatch(outer::contains);
  }

  private boolean isInner(Column column) {
    return !outer.contains(column);
  }

  private static List<Column> union(List<Column> a, List<Column> b) {
    return Stream.concat(a.stream(), b.stream()).distinct().toList();
  }
}
