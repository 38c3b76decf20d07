package io.stowage.optimizer.transform.rules;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.optimizer.transform.LogicalPlanEditor;
import io.stowage.optimizer.transform.RereadSubplans.Read;
import io.stowage.optimizer.transform.TransformationContext;
import io.stowage.optimizer.transform.TransformationRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Computes the fine grouping sets where the finest groups already are, and the coarse ones from few
 * rows. As written, the sets of a ROLLUP have no key in common, so the groups of all of them move.
 *
 * <pre>
 * ROLLUP (a, b, c, d) of t   =>   UnionAll
 *                                   (a, b, c, d), (a, b, c), (a, b) of t, partitioned by (a, b)
 *                                   (a), () of Aggregate [a] of t
 * </pre>
 *
 * <p>Here t is the aggregate by all keys, from which the planner derives the sets if they are many.
 * The fine sets are those that have one chosen key. It is the key in the fewest sets that leaves
 * the others few groups.
 */
final class SplitGroupingSets implements TransformationRule {
  private static final double MOST_COARSE_SHARE = 0.05;
  private static final double FEWEST_ROWS = 50_000;

  @Override
  public List<LogicalPlan> apply(LogicalPlan plan, TransformationContext context) {
    return GroupingSets.of(plan).filter(GroupingSets::areSeparable).stream()
        .flatMap(
            sets ->
                sets.keysOf(sets.expand().variants()).stream()
                    .filter(
                        key ->
                            !sets.keysOf(sets.having(key, false)).isEmpty()
                                && !sets.having(key, true).isEmpty())
                    .filter(key -> context.isWorthTrying(leavesFewGroups(sets, key, context)))
                    .min(Comparator.comparingInt(key -> sets.having(key, true).size()))
                    .map(key -> split(plan, sets, key, context))
                    .stream())
        .toList();
  }

  @Override
  public boolean rereads() {
    return true;
  }

  private static boolean leavesFewGroups(
      GroupingSets sets, Column key, TransformationContext context) {
    double rows = context.estimate(sets.rows()).rows();
    return rows >= FEWEST_ROWS
        && context.groups(sets.rows(), sets.keysOf(sets.having(key, false)))
            <= MOST_COARSE_SHARE * rows;
  }

  private static LogicalPlan split(
      LogicalPlan plan, GroupingSets sets, Column key, TransformationContext context) {
    Supplier<Read> reads = context.readsOf(sets.rows());
    List<Read> parts =
        List.of(
            sets.computed(sets.having(key, true), reads.get(), false, context),
            sets.computed(sets.having(key, false), reads.get(), true, context));
    return new LogicalPlan(
        new UnionAll(
            plan.columns(),
            parts.stream()
                .map(part -> plan.columns().stream().map(part::column).toList())
                .toList()),
        parts.stream().map(Read::plan).toList());
  }

  /**
   * The operators of some grouping sets.
   *
   * @param ofExpand the Expand's column behind each column that the aggregate reads
   * @param seeds the rows that give the empty set a group even without input, likewise
   */
  private record GroupingSets(
      Aggregate aggregate, Expand expand, Read ofExpand, Optional<Read> seeds) {
    static Optional<GroupingSets> of(LogicalPlan plan) {
      if (!(plan.operator() instanceof Aggregate aggregate)) {
        return Optional.empty();
      }
      LogicalPlan input = plan.input();
      boolean seeded =
          input.operator() instanceof UnionAll
              && input.inputs().size() == 2
              && input.inputs().getLast().operator() instanceof Values;
      Read expanded = seeded ? inputOfUnion(input, 0) : new Read(input, Map.of());
      return expanded.plan().operator() instanceof Expand expand
          ? Optional.of(
              new GroupingSets(
                  aggregate,
                  expand,
                  expanded,
                  seeded ? Optional.of(inputOfUnion(input, 1)) : Optional.empty()))
          : Optional.empty();
    }

    private static Read inputOfUnion(LogicalPlan united, int input) {
      UnionAll union = (UnionAll) united.operator();
      Map<Column, Column> sources = new HashMap<>();
      union
          .columns()
          .forEach(column -> sources.put(column, union.sources().get(input).get(sources.size())));
      return new Read(united.inputs().get(input), sources);
    }

    LogicalPlan rows() {
      return ofExpand.plan().input();
    }

    List<List<ColumnOrLiteral>> having(Column key, boolean wanted) {
      return expand.variants().stream().filter(variant -> variant.contains(key) == wanted).toList();
    }

    List<Column> keysOf(List<List<ColumnOrLiteral>> variants) {
      return variants.stream()
          .flatMap(
              variant -> aggregate.keys().stream().flatMap(key -> valueIn(variant, key).columns()))
          .distinct()
          .toList();
    }

    private ColumnOrLiteral valueIn(List<ColumnOrLiteral> variant, Column read) {
      int position = expand.varied().indexOf(ofExpand.column(read));
      return position < 0 ? ofExpand.column(read) : variant.get(position);
    }

    /**
     * Whether a key numbers the sets, and every call gives the same result when it is applied
     * twice.
     */
    boolean areSeparable() {
      return aggregate.calls().stream()
              .allMatch(
                  call ->
                      AggregateSplitter.canSplit(call)
                          && call.function() != AggregateFunction.COUNT
                          && call.filter().isEmpty()
                          && call.inputs().map(ofExpand::column).allMatch(expand.kept()::contains)
                          && !(call.function() == AggregateFunction.SUM
                              && call.output().type().isInteger()))
          && aggregate.keys().stream()
              .anyMatch(
                  key ->
                      expand.variants().stream()
                              .map(variant -> valueIn(variant, key))
                              .filter(Literal.class::isInstance)
                              .distinct()
                              .count()
                          == expand.variants().size());
    }

    /** Some of the sets, with a column for each of the aggregate's. */
    Read computed(
        List<List<ColumnOrLiteral>> variants,
        Read rows,
        boolean coarse,
        TransformationContext context) {
      LogicalPlan plan = rows.plan();
      List<Column> arguments =
          aggregate.calls().stream()
              .flatMap(AggregateCall::inputs)
              .map(ofExpand::column)
              .map(rows::column)
              .toList();
      if (coarse) {
        List<Column> partial = newOutputs(context);
        plan =
            grouped(keysOf(variants).stream().map(rows::column).toList(), arguments, partial, plan);
        arguments = partial;
      }
      List<Column> keys = new ArrayList<>();
      Map<Column, Column> varied = new LinkedHashMap<>();
      for (Column key : aggregate.keys()) {
        if (valueIn(variants.getFirst(), key) instanceof Column common
            && variants.stream().allMatch(variant -> valueIn(variant, key).equals(common))) {
          keys.add(rows.column(common));
        } else {
          keys.add(context.newColumn(key.name(), key.type()));
          varied.put(keys.getLast(), key);
        }
      }
      List<Column> read = Stream.concat(keys.stream(), arguments.stream()).toList();
      Function<List<ColumnOrLiteral>, List<ColumnOrLiteral>> values =
          variant ->
              varied.values().stream()
                  .map(key -> (ColumnOrLiteral) valueIn(variant, key).substitute(rows::column))
                  .toList();
      plan =
          LogicalPlan.of(
              new Expand(
                  read.stream().filter(column -> !varied.containsKey(column)).distinct().toList(),
                  List.copyOf(varied.keySet()),
                  variants.stream().map(values).toList()),
              plan);
      if (coarse && seeds.isPresent()) {
        List<Column> none = copies(arguments, context);
        List<Column> ofSeeds =
            Stream.concat(aggregate.keys().stream().map(seeds.get()::column), none.stream())
                .toList();
        LogicalPlan seeded =
            LogicalPlanEditor.extend(
                seeds.get().plan(),
                none.stream()
                    .map(one -> new Project.Assignment(one, Literal.nullOf(one.type())))
                    .toList());
        plan =
            LogicalPlan.of(
                new UnionAll(copies(read, context), List.of(read, ofSeeds)), plan, seeded);
        read = plan.columns();
      }
      List<Column> outputs = newOutputs(context);
      Map<Column, Column> columns = new HashMap<>();
      for (int i = 0; i < read.size(); i++) {
        columns.put(
            aggregate.columns(List.of()).get(i),
            i < keys.size() ? read.get(i) : outputs.get(i - keys.size()));
      }
      return new Read(
          grouped(
              read.subList(0, keys.size()), read.subList(keys.size(), read.size()), outputs, plan),
          columns);
    }

    /** The aggregate's calls, with other arguments and outputs. */
    private LogicalPlan grouped(
        List<Column> keys, List<Column> arguments, List<Column> outputs, LogicalPlan input) {
      List<AggregateCall> calls = new ArrayList<>();
      for (AggregateCall call : aggregate.calls()) {
        calls.add(
            new AggregateCall(
                outputs.get(calls.size()),
                call.function(),
                Optional.of(arguments.get(calls.size())),
                Optional.empty()));
      }
      return LogicalPlan.of(Aggregate.of(keys.stream().distinct().toList(), calls), input);
    }

    private List<Column> newOutputs(TransformationContext context) {
      return copies(aggregate.calls().stream().map(AggregateCall::output).toList(), context);
    }

    private static List<Column> copies(List<Column> columns, TransformationContext context) {
      return columns.stream()
          .map(column -> context.newColumn(column.name(), column.type()))
          .toList();
    }
  }
}
