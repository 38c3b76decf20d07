package io.stowage.optimizer.fold;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Fold;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalOperator;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.type.DataType;
import io.stowage.optimizer.memo.Memo;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Notes on each many-to-many join below an aggregate how its inputs may be {@linkplain Fold
 * folded}. This is Yan and Larson's eager aggregation, but it keeps the join order, asks for no
 * exchange and needs no estimate of the joins. If the aggregate counts or sums, the rows also get a
 * column for their repeats.
 */
public final class JoinFolding {
  private final RepeatedKeys repeatedKeys;
  private final RepeatCounting counting;

  /**
   * What the operators above need of some rows.
   *
   * @param mayFold whether they lead to an aggregate, or are only searched by a semi or anti join
   * @param counts whether that needs to know how often each row comes
   * @param extremes the columns of which it needs only one function's result
   */
  private record Need(boolean mayFold, boolean counts, Map<Column, AggregateFunction> extremes) {
    static final Need EVERY_ROW = new Need(false, false, Map.of());
    static final Need ANY_ROW = new Need(true, false, Map.of());

    Need reading(Collection<Column> columns) {
      return new Need(
          mayFold,
          counts,
          Map.copyOf(Maps.filterKeys(extremes, column -> !columns.contains(column))));
    }

    /** The need for the rows from which these columns get their values. */
    Need ofSources(List<Column> columns, List<? extends Expr> values) {
      Map<Column, AggregateFunction> passed = new HashMap<>();
      Set<Column> read = new HashSet<>();
      for (int i = 0; i < columns.size(); i++) {
        AggregateFunction function = extremes.get(columns.get(i));
        if (function == null
            || !(values.get(i) instanceof Column source)
            || passed.computeIfAbsent(source, _ -> function) != function) {
          values.get(i).columns().forEach(read::add);
        }
      }
      return new Need(mayFold, counts, passed).reading(read);
    }
  }

  /** A plan with the original's columns, and perhaps one more for each row's repeats. */
  private record Folded(LogicalPlan plan, Optional<Column> repeats) {}

  /** {@code shared} has the job's materialized subplans. */
  public JoinFolding(Memo memo, Map<Integer, LogicalPlan> shared) {
    this.repeatedKeys = new RepeatedKeys(memo.tableView(), shared);
    this.counting = new RepeatCounting(memo);
  }

  /** A plan for the same rows. */
  public LogicalPlan apply(LogicalPlan plan) {
    return fold(plan, Need.EVERY_ROW).plan();
  }

  private Folded fold(LogicalPlan plan, Need need) {
    RowSizeAndCancellationGuard.checkCancelled();
    return switch (plan.operator()) {
      case Aggregate aggregate -> {
        Folded input = fold(plan.input(), needOf(aggregate));
        yield new Folded(
            input
                .repeats()
                .map(repeats -> counting.aggregate(aggregate, input.plan(), repeats))
                .orElseGet(() -> LogicalPlan.of(aggregate, input.plan())),
            Optional.empty());
      }
      case Join join -> join(join, plan.inputs(), need);
      case Filter filter ->
          over(
              fold(plan.input(), need.reading(filter.condition().columns().toList())), _ -> filter);
      case Project project ->
          over(
              fold(
                  plan.input(),
                  need.ofSources(
                      plan.columns(),
                      Lists.transform(project.assignments(), Project.Assignment::value))),
              repeats ->
                  new Project(both(project.assignments(), Project.keeping(repeats).assignments())));
      case Expand expand -> {
        List<Column> columns = new ArrayList<>(expand.kept());
        List<Expr> values = new ArrayList<>(expand.kept());
        for (List<ColumnOrLiteral> variant : expand.variants()) {
          columns.addAll(expand.varied());
          values.addAll(variant);
        }
        yield over(
            fold(plan.input(), need.ofSources(columns, values)),
            repeats ->
                new Expand(both(expand.kept(), repeats), expand.varied(), expand.variants()));
      }
      case UnionAll union when !need.counts() ->
          new Folded(
              new LogicalPlan(
                  union,
                  IntStream.range(0, plan.inputs().size())
                      .mapToObj(
                          i ->
                              fold(
                                      plan.inputs().get(i),
                                      need.ofSources(union.columns(), union.sources().get(i)))
                                  .plan())
                      .toList()),
              Optional.empty());
      case LogicalOperator other ->
          new Folded(
              new LogicalPlan(other, plan.inputs().stream().map(this::apply).toList()),
              Optional.empty());
    };
  }

  private static Need needOf(Aggregate aggregate) {
    if (!aggregate.calls().stream().allMatch(call -> call.function().ignoresDuplicates())) {
      return new Need(
          aggregate.calls().stream().allMatch(RepeatCounting::canCount), true, Map.of());
    }
    Map<Column, AggregateFunction> extremes = new HashMap<>();
    Set<Column> read = new HashSet<>(aggregate.keys());
    for (AggregateCall call : aggregate.calls()) {
      Column argument = call.argument().orElseThrow();
      call.filter().ifPresent(read::add);
      if (call.function() == AggregateFunction.APPROX_COUNT_DISTINCT
          || !argument.type().equals(call.output().type())
          || extremes.computeIfAbsent(argument, _ -> call.function()) != call.function()) {
        read.add(argument);
      }
    }
    return new Need(true, false, extremes).reading(read);
  }

  private Folded join(Join join, List<LogicalPlan> inputs, Need above) {
    List<Column> compared = LogicalPlanEditor.columnsReadBy(join);
    Need need = above.reading(compared);
    boolean multiplies =
        need.mayFold()
            && !join.kind().isFilter()
            && !join.keys().isEmpty()
            && Stream.of(JoinSide.values())
                .noneMatch(side -> repeatedKeys.areUnique(join.keysOn(side), side.of(inputs)));
    List<Fold> folds = new ArrayList<>();
    List<LogicalPlan> folded = new ArrayList<>();
    List<Column> repeats = new ArrayList<>();
    for (LogicalPlan input : inputs) {
      Folded rows = fold(input, join.kind().isFilter() && !folded.isEmpty() ? Need.ANY_ROW : need);
      List<Column> keys =
          input.columns().stream().filter(column -> !need.extremes().containsKey(column)).toList();
      if (multiplies && mayShrink(keys, input)) {
        rows = need.counts() ? withRepeats(rows) : rows;
        folds.add(new Fold(keys, extremesOf(input, need), rows.repeats()));
      }
      folded.add(rows.plan());
      rows.repeats().ifPresent(repeats::add);
    }
    LogicalPlan joined =
        new LogicalPlan(
            new Join(
                join.kind(), join.keys(), join.residual(), both(join.output(), repeats), folds),
            folded);
    return repeats.size() < 2
        ? new Folded(joined, repeats.stream().findAny())
        : withRepeats(
            joined, join.output(), RepeatCounting.ofPair(repeats.getFirst(), repeats.getLast()));
  }

  /** An expression above may tell -0.0 from 0.0, or 1.5 from 1.50. */
  private boolean mayShrink(List<Column> keys, LogicalPlan input) {
    return keys.stream()
        .noneMatch(
            key ->
                key.type().equalValuesMayDiffer() || repeatedKeys.areUnique(List.of(key), input));
  }

  private static List<AggregateCall> extremesOf(LogicalPlan input, Need need) {
    return input.columns().stream()
        .flatMap(
            column ->
                Stream.ofNullable(need.extremes().get(column))
                    .map(
                        function ->
                            new AggregateCall(
                                column, function, Optional.of(column), Optional.empty())))
        .toList();
  }

  private Folded withRepeats(Folded rows) {
    return rows.repeats().isPresent()
        ? rows
        : withRepeats(rows.plan(), rows.plan().columns(), Literal.nullOf(DataType.BIGINT));
  }

  private Folded withRepeats(LogicalPlan plan, List<Column> kept, Expr value) {
    Column repeats = counting.newRepeats();
    return new Folded(
        LogicalPlan.of(
            new Project(
                both(
                    Project.keeping(kept).assignments(),
                    List.of(new Project.Assignment(repeats, value)))),
            plan),
        Optional.of(repeats));
  }

  /** An operator over an input, given the column of repeats that it must pass on, if any. */
  private static Folded over(Folded input, Function<List<Column>, LogicalOperator> operator) {
    return new Folded(
        LogicalPlan.of(operator.apply(input.repeats().stream().toList()), input.plan()),
        input.repeats());
  }

  private static <T> List<T> both(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
