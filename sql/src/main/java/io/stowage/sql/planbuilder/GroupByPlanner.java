package io.stowage.sql.planbuilder;

import io.stowage.model.expr.AggregateCall;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Expand;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Values;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.typing.AggregateFunctionResolver.Accumulator;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.ScalarFunctionResolver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds one GROUP BY: its grouping sets, and its aggregates with FILTER and DISTINCT. */
public final class GroupByPlanner {
  /**
   * Grouping by all the keys first is worth it from this many sets on. At worst, when no two rows
   * share a group, it costs as much as one more set.
   */
  private static final int FEWEST_SETS_TO_DERIVE = 4;

  private final LogicalPlanBuilder input;
  private final List<Column> keys;
  private final List<BitSet> sets;
  private final List<Column> outputKeys = new ArrayList<>();

  /** The columns that differ from one grouping set to the next, with their value in each. */
  private final Map<Column, Function<Integer, ColumnOrLiteral>> varied = new LinkedHashMap<>();

  private Expr setNumber = LiteralTyping.integer(0);
  private final List<AggregateCall> plain = new ArrayList<>();
  private final List<AggregateCall> distinct = new ArrayList<>();
  private final PivotPlanner pivot;

  public GroupByPlanner(LogicalPlanBuilder input, List<Expr> keys) {
    this(input, keys, List.of(allOf(keys.size())));
  }

  /** Each of the {@code sets} holds the positions of its keys in {@code keys}. */
  public GroupByPlanner(LogicalPlanBuilder input, List<Expr> keys, List<BitSet> sets) {
    this.input = input;
    this.keys = keys.stream().map(input::column).toList();
    this.sets = sets;
    this.pivot = new PivotPlanner(input);
    for (int i = 0; i < keys.size(); i++) {
      outputKeys.add(outputKey(i));
    }
    if (sets.size() > 1) {
      Column number = input.ids().fresh("grouping_set", DataType.INTEGER);
      varied.put(number, LiteralTyping::integer);
      setNumber = number;
    }
  }

  /** The keys as they come out, NULL where a row's grouping set lacks them. */
  public List<Column> keys() {
    return outputKeys;
  }

  /** GROUPING(): a bit for each of these keys, set where a row's grouping set lacks it. */
  public Expr groupingBits(List<Integer> positions) {
    Function<Integer, ColumnOrLiteral> bits =
        set ->
            LiteralTyping.integer(
                positions.stream().reduce(0, (n, key) -> 2 * n + (sets.get(set).get(key) ? 0 : 1)));
    if (sets.size() == 1) {
      return bits.apply(0);
    }
    Column column = input.ids().fresh("grouping", DataType.INTEGER);
    varied.put(column, bits);
    return column;
  }

  public Accumulator accumulator() {
    return accumulator(false, Optional.empty());
  }

  public Accumulator accumulator(boolean isDistinct, Optional<Expr> filter) {
    return accumulator(isDistinct, filter, filter);
  }

  /** For a filter that may be a column, which holds the value of {@code condition}. */
  public Accumulator accumulator(
      boolean isDistinct, Optional<Expr> filter, Optional<Expr> condition) {
    return (function, argument, type) -> {
      Column output = input.ids().fresh(function.name().toLowerCase(Locale.ROOT), type);
      if (isDistinct && !function.ignoresDuplicates()) {
        Optional<Expr> passing =
            argument.map(
                value -> filter.map(f -> ConditionalFunctionResolver.when(f, value)).orElse(value));
        distinct.add(
            new AggregateCall(output, function, passing.map(input::column), Optional.empty()));
      } else {
        // The row that stands in for an empty input must not be counted.
        Optional<Expr> counted =
            argument.isEmpty() && needsPlaceholderRow() ? Optional.of(Literal.TRUE) : argument;
        plain.add(
            new AggregateCall(
                output, function, counted.map(input::column), filter.map(input::column)));
        if (sets.size() == 1) {
          pivot.consider(plain.getLast(), argument, condition);
        }
      }
      return output;
    };
  }

  /** Whether every grouping set has the key at this position. */
  public boolean isAlwaysGrouped(int position) {
    return sets.stream().allMatch(set -> set.get(position));
  }

  LogicalPlanBuilder input() {
    return input;
  }

  /** An aggregate that has to be planned for each grouping set by itself, given that set's keys. */
  BoundExpression forEachSet(Function<List<Column>, BoundExpression> aggregate) {
    List<BoundExpression> choices = new ArrayList<>();
    for (int set = 0; set < sets.size(); set++) {
      if (set < sets.size() - 1) {
        choices.add(
            BoundExpression.of(
                FunctionCall.predicate(
                    ScalarFunction.EQUAL, setNumber, LiteralTyping.integer(set))));
      }
      choices.add(aggregate.apply(sets.get(set).stream().mapToObj(keys::get).toList()));
    }
    return choices.size() == 1 ? choices.getFirst() : ScalarFunctionResolver.apply("case", choices);
  }

  /** Adds the grouping to the builder that it was given. */
  public LogicalPlanBuilder finish() {
    if (!derivesFromFinest()) {
      return aggregate();
    }
    TwoLevelAggregateSplitter levels = new TwoLevelAggregateSplitter(input.ids());
    plain.forEach(levels::split);
    input.add(Aggregate.of(keys.stream().distinct().toList(), levels.first));
    plain.clear();
    plain.addAll(levels.second);
    return aggregate().extend(levels.finalProjections);
  }

  /**
   * Whether to group by all the keys first, and compute the other grouping sets from those groups
   * instead of from the input's rows.
   */
  private boolean derivesFromFinest() {
    return sets.size() >= FEWEST_SETS_TO_DERIVE
        && !keys.isEmpty()
        && sets.contains(allOf(keys.size()))
        && distinct.isEmpty()
        && plain.stream().allMatch(TwoLevelAggregateSplitter::combinesExactly);
  }

  private LogicalPlanBuilder aggregate() {
    if (sets.size() > 1) {
      expand();
    }
    List<Column> groupKeys =
        Stream.concat(outputKeys.stream(), varied.keySet().stream()).distinct().toList();
    return distinct.isEmpty()
        ? pivot.aggregate(groupKeys, plain)
        : new DistinctAggregatePlanner(input, groupKeys, plain, distinct).finish();
  }

  /**
   * The output column of a key. One that is in every grouping set keeps its input column, so that
   * the optimizer still sees its layout.
   */
  private Column outputKey(int position) {
    Column key = keys.get(position);
    if (isAlwaysGrouped(position)) {
      return key;
    }
    Column column = input.ids().like(key);
    varied.put(column, set -> sets.get(set).get(position) ? key : Literal.nullOf(key.type()));
    return column;
  }

  private void expand() {
    input.ids().budget().spend((long) sets.size() * varied.size());
    List<Column> kept =
        Stream.concat(
                outputKeys.stream().filter(key -> !varied.containsKey(key)),
                Stream.concat(plain.stream(), distinct.stream()).flatMap(AggregateCall::inputs))
            .distinct()
            .toList();
    List<List<ColumnOrLiteral>> variants =
        IntStream.range(0, sets.size())
            .mapToObj(set -> varied.values().stream().map(v -> v.apply(set)).toList())
            .toList();
    if (needsPlaceholderRow()) {
      expandWithPlaceholderRows(kept, variants);
    } else {
      input.add(new Expand(kept, List.copyOf(varied.keySet()), variants));
    }
  }

  /**
   * The empty grouping set returns a row even for an empty input. To ensure that, a row of NULLs,
   * which no aggregate counts, is added to that set.
   */
  private void expandWithPlaceholderRows(List<Column> kept, List<List<ColumnOrLiteral>> variants) {
    ColumnIdAllocator ids = input.ids();
    LogicalPlan expanded =
        input
            .add(new Expand(kept, varied.keySet().stream().map(ids::like).toList(), variants))
            .build();
    List<List<Value>> seeds =
        IntStream.range(0, sets.size())
            .filter(set -> sets.get(set).isEmpty())
            .mapToObj(
                set ->
                    Stream.concat(
                            kept.stream().map(_ -> Value.NULL),
                            variants.get(set).stream().map(v -> ((Literal) v).value()))
                        .toList())
            .toList();
    Values values = new Values(expanded.columns().stream().map(ids::like).toList(), seeds);
    Map<Column, Column> united = new LinkedHashMap<>();
    kept.forEach(column -> united.put(column, ids.like(column)));
    List<Column> columns =
        Stream.concat(united.values().stream(), varied.keySet().stream()).toList();
    input.continueFrom(
        LogicalPlan.of(
            new UnionAll(columns, List.of(expanded.columns(), values.columns())),
            expanded,
            LogicalPlan.of(values)));
    UnaryOperator<AggregateCall> redirect =
        call ->
            new AggregateCall(
                call.output(),
                call.function(),
                call.argument().map(united::get),
                call.filter().map(united::get));
    plain.replaceAll(redirect);
    distinct.replaceAll(redirect);
  }

  private boolean needsPlaceholderRow() {
    return sets.size() > 1 && sets.stream().anyMatch(BitSet::isEmpty);
  }

  private static BitSet allOf(int size) {
    BitSet all = new BitSet();
    all.set(0, size);
    return all;
  }
}
