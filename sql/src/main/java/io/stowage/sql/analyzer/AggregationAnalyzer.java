package io.stowage.sql.analyzer;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.GroupByPlanner;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.OrderedSetAggregatePlanner;
import io.stowage.sql.subquery.SubqueryPlaceholders;
import io.stowage.sql.syntax.GroupByClause;
import io.stowage.sql.typing.AggregateFunctionResolver;
import io.stowage.sql.typing.ArrayTyping;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CollectingAggregates;
import io.stowage.sql.typing.ComparisonKeys;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.LiteralTyping;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The grouping of one SELECT. With {@code GROUP BY a + b}, the output {@code (a + b) * sum(c)} is
 * first bound to the columns of FROM and the result of the sum. Then {@link #afterGrouping} puts
 * the key in place of {@code a + b}, and any column of FROM that is left is an error.
 */
final class AggregationAnalyzer {
  private static final Traverser<Expr> SUBEXPRESSIONS =
      Traverser.forTree(expr -> expr instanceof FunctionCall call ? call.arguments() : List.of());

  private final SubqueryPlaceholders subqueries;
  private final LogicalPlanBuilder input;
  private final FromClauseNamespace from;
  private final SqlToken select;
  private final RelationOrder inputOrder;
  private final RelationOrderPlanner orders;
  private final Map<Column, ColumnReference> references = new HashMap<>();
  private final Map<List<?>, BoundExpression> results = new HashMap<>();
  private final Map<Expr, Integer> firstKeyWithValue = new HashMap<>();
  private final Map<Expr, Expr> partsOfKeys = new HashMap<>();
  private final Set<Column> rowMarkers = new LinkedHashSet<>();
  private final Set<Column> ofConstants = new HashSet<>();

  /** The keys that can be NULL where the other keys that they are computed from are not. */
  private final Set<Expr> derivedKeys = new HashSet<>();

  private Map<Expr, Integer> keys = Map.of();

  private @Nullable GroupByPlanner grouping;
  private final Set<Column> ungrouped = new HashSet<>();

  /** The calls that collect values without DISTINCT, and what stands for their results. */
  private final Map<CollectingCall, BoundExpression> collections = new LinkedHashMap<>();

  private record ColumnReference(FromClauseNamespace.VisibleColumn column, SqlToken token) {}

  AggregationAnalyzer(
      StatementBindingContext context,
      LogicalPlanBuilder input,
      FromClauseNamespace from,
      SqlToken select,
      RelationOrder inputOrder) {
    this.inputOrder = inputOrder;
    this.subqueries = context.subqueries;
    this.orders = context.orders;
    this.input = input;
    this.from = from;
    this.select = select;
  }

  /**
   * Declares the keys of GROUP BY. Equal expressions in {@code written} count as one key. {@code
   * values} is the same list, except that a key which was copied to keep two equal outputs apart
   * appears there as the original expression.
   */
  void groupBy(List<Expr> written, List<Expr> values, GroupByClause clause) {
    Map<Expr, Integer> positions = new LinkedHashMap<>();
    written.forEach(key -> positions.putIfAbsent(key, positions.size()));
    List<Integer> positionOf = written.stream().map(positions::get).toList();
    for (int i = 0; i < values.size(); i++) {
      firstKeyWithValue.putIfAbsent(values.get(i), positionOf.get(i));
    }
    List<BitSet> sets = new ArrayList<>();
    for (List<Integer> members : clause.sets()) {
      BitSet set = new BitSet();
      members.forEach(member -> set.set(positionOf.get(member)));
      sets.add(set);
    }
    keys = positions;

    grouping =
        new GroupByPlanner(
            input,
            List.copyOf(positions.keySet()),
            clause.distinct() ? sets.stream().distinct().toList() : sets);
    for (Expr key : positions.keySet()) {
      if (sets.size() > 1
          && key instanceof FunctionCall
          && key.columns().findAny().isPresent()
          && key.columns().allMatch(positions::containsKey)) {
        derivedKeys.add(key);
      }
      for (DataType type : TypeCoercion.castsAround(key)) {
        partsOfKeys.put(TypeCoercion.to(key, type), TypeCoercion.to(key(key).orElseThrow(), type));
      }
    }
  }

  /**
   * Equal keys may look different, as {@code 1 day} and {@code 24 hours} do. What is not grouped by
   * comes from any of the group's rows.
   */
  void keepPartsOf(BoundExpression key, Expr grouped) {
    for (Expr part : key.parts()) {
      if (!keys.containsKey(part) && part.columns().findAny().isPresent()) {
        // A grouping set may lack the key.
        partsOfKeys.merge(
            part,
            ConditionalFunctionResolver.when(
                ConditionalFunctionResolver.isNotNull(key(grouped).orElseThrow()),
                grouping().accumulator().min(part)),
            ConditionalFunctionResolver::coalesce);
      }
    }
  }

  boolean isUsed() {
    return grouping != null;
  }

  boolean computesAnyOf(Set<Column> columns) {
    return results.values().stream().flatMap(BoundExpression::columns).anyMatch(columns::contains);
  }

  /** Whether this is the result of an aggregate that reads no column. */
  boolean isOfConstants(Column column) {
    return ofConstants.contains(column);
  }

  /**
   * Keeps a function from being taken for a key that only its definition contains. With the
   * grouping sets {@code (name, lower(name))}, {@code name ILIKE 'a'} reads the first key, although
   * it is bound as {@code lower(name) LIKE 'a'}.
   */
  BoundExpression withoutUnwrittenKeys(BoundExpression call, List<BoundExpression> operands) {
    if (derivedKeys.isEmpty()
        || Streams.stream(SUBEXPRESSIONS.breadthFirst(keys.keySet()))
            .anyMatch(call.parts()::contains)) {
      return call;
    }
    List<Expr> written = operands.stream().flatMap(operand -> operand.parts().stream()).toList();
    Set<Expr> kept = Sets.newHashSet(SUBEXPRESSIONS.breadthFirst(written));
    return call.map(part -> withoutUnwrittenKeys(part, kept));
  }

  private Expr withoutUnwrittenKeys(Expr expr, Set<Expr> written) {
    // PostgreSQL finds a key in the implicit cast of an operand too.
    if (!(expr instanceof FunctionCall call)
        || written.contains(call)
        || (call.function() == ScalarFunction.CAST && written.containsAll(call.arguments()))) {
      return expr;
    }
    return derivedKeys.contains(call)
        ? withRegroupedArguments(call)
        : new FunctionCall(
            call.function(),
            call.arguments().stream().map(each -> withoutUnwrittenKeys(each, written)).toList(),
            call.type());
  }

  void noteReference(FromClauseNamespace.VisibleColumn column, SqlToken token) {
    column
        .value()
        .columns()
        .forEach(c -> references.putIfAbsent(c, new ColumnReference(column, token)));
  }

  BoundExpression aggregate(
      String name, List<BoundExpression> arguments, boolean distinct, Optional<Expr> filter) {
    return results.computeIfAbsent(
        List.of(name, arguments, distinct, filter),
        _ -> {
          BoundExpression result = plan(name, arguments, distinct, filter);
          if (filter.isEmpty() && arguments.stream().allMatch(BoundExpression::isConstant)) {
            result.columns().forEach(ofConstants::add);
          }
          if (!distinct && CollectingAggregates.exists(name)) {
            collections.put(new CollectingCall(name, arguments, filter), result);
          }
          return result;
        });
  }

  private BoundExpression plan(
      String name, List<BoundExpression> arguments, boolean distinct, Optional<Expr> filter) {
    Optional<Expr> passes = filter.map(input::column);
    if (name.startsWith("percentile")
        && arguments.size() > 1
        && arguments.getFirst().is(DataType.Kind.ARRAY)) {
      return percentiles(name, arguments, passes);
    }
    if (AggregateFunctionResolver.isOrdered(name)) {
      return OrderedSetAggregatePlanner.apply(name, arguments, passes, grouping());
    }
    List<BoundExpression> guarded =
        Stream.concat(
                arguments.stream(),
                passes
                    .filter(_ -> CollectingAggregates.mindsNulls(name))
                    .map(BoundExpression::of)
                    .stream())
            .map(a -> a.map(value -> guarded(value, passes)))
            .toList();
    AggregateFunctionResolver.Accumulator into = grouping().accumulator(distinct, passes, filter);
    return distinct
        ? AggregateFunctionResolver.applyToDistinct(name, guarded, into)
        : AggregateFunctionResolver.apply(name, guarded, into);
  }

  /** A percentile for each of an array of fractions. */
  private BoundExpression percentiles(
      String name, List<BoundExpression> arguments, Optional<Expr> passes) {
    Literal fractions =
        LiteralTyping.require(arguments.getFirst().value(), "a percentile's fractions");
    List<BoundExpression> each =
        ArrayTyping.candidates(BoundExpression.of(fractions)).orElse(List.of()).stream()
            .map(
                fraction ->
                    OrderedSetAggregatePlanner.apply(
                        name,
                        Stream.concat(Stream.of(fraction), arguments.stream().skip(1)).toList(),
                        passes,
                        grouping()))
            .toList();
    Expr count =
        grouping()
            .accumulator(false, passes)
            .count(Optional.of(guarded(arguments.get(1).value(), passes)));
    return BoundExpression.of(
        ConditionalFunctionResolver.when(
            Expr.and(
                List.of(
                    FunctionCall.predicate(ScalarFunction.GREATER, count, Literal.bigint(0)),
                    ConditionalFunctionResolver.isNotNull(fractions))),
            ArrayTyping.construct(each)));
  }

  /** Binds a call of the function GROUPING. */
  BoundExpression groupingFunction(List<BoundExpression> arguments) {
    List<Integer> positions = new ArrayList<>();
    for (BoundExpression argument : arguments) {
      Integer position = firstKeyWithValue.get(ComparisonKeys.groupable(argument));
      if (position == null) {
        throw new StowageException(
            SqlState.GROUPING_ERROR, "the arguments of GROUPING must be in GROUP BY");
      }
      positions.add(position);
    }
    return results.computeIfAbsent(
        positions, _ -> BoundExpression.of(grouping().groupingBits(positions)));
  }

  /**
   * The order of a {@link CollectingCall} is known only once all are bound, so each is then planned
   * again. The first computation is unused, and is dropped from the plan.
   */
  private void sortCollections() {
    List<CollectingCall> calls = List.copyOf(collections.keySet());
    collections.forEach(
        (call, result) -> {
          List<BoundExpression> sorted = call.sortedAmong(calls, inputOrder, orders);
          if (!sorted.equals(call.arguments())) {
            Streams.forEachPair(
                result.columns(),
                plan(call.name(), sorted, false, call.filter()).columns(),
                partsOfKeys::put);
          }
        });
  }

  /**
   * A column has one value in each group if its table's primary key is among the keys, and may then
   * be used like a key.
   */
  void finish(Map<Column, List<Expr>> primaryKeys) {
    for (Column column :
        references.keySet().stream().sorted(Comparator.comparingInt(Column::id)).toList()) {
      List<Expr> primaryKey = primaryKeys.get(column);
      if (primaryKey != null
          && key(column).isEmpty()
          && primaryKey.stream()
              .map(keys::get)
              .allMatch(position -> position != null && grouping().isAlwaysGrouped(position))) {
        partsOfKeys.put(column, grouping().accumulator().min(column));
      }
    }
    sortCollections();
    rowMarkers.forEach(marker -> partsOfKeys.put(marker, grouping().accumulator().max(marker)));
    grouping().finish();
    from.planColumns().forEach(this::noteInput);
  }

  /** Notes a column of {@link WholeRowReferences}, which may be read without being a key. */
  void noteRowMarker(Column marker) {
    rowMarkers.add(marker);
  }

  /** Notes a column that exists only before the rows are grouped. */
  void noteInput(Column column) {
    ungrouped.add(column);
  }

  /**
   * Restates an expression in terms of the grouping's output columns. A constant stays a constant,
   * even if a key happens to equal it.
   */
  BoundExpression afterGrouping(BoundExpression term) {
    return term.map(this::afterGrouping);
  }

  /** The column in which a key comes out, NULL where a grouping set lacks it. */
  Optional<Expr> key(Expr expr) {
    return Optional.ofNullable(keys.get(expr))
        .<Expr>map(grouping().keys()::get)
        .or(() -> Optional.ofNullable(partsOfKeys.get(expr)));
  }

  private Expr afterGrouping(Expr expr) {
    return switch (expr) {
      case Literal literal -> literal;
      case Column column -> key(column).orElseGet(() -> otherColumn(column));
      case FunctionCall call -> key(call).orElseGet(() -> withRegroupedArguments(call));
    };
  }

  /** {@code a || b || c} is one call, of which {@code a || b} may be a key. */
  private Expr withRegroupedArguments(FunctionCall call) {
    List<Expr> arguments = call.arguments();
    for (Expr key : call.function() == ScalarFunction.CONCAT ? keys.keySet() : Set.<Expr>of()) {
      if (key instanceof FunctionCall start
          && start.function() == ScalarFunction.CONCAT
          && Collections.indexOfSubList(arguments, start.arguments()) == 0) {
        arguments =
            Stream.concat(Stream.of(key), arguments.stream().skip(start.arguments().size()))
                .toList();
        break;
      }
    }
    return new FunctionCall(
        call.function(), arguments.stream().map(this::afterGrouping).toList(), call.type());
  }

  private Expr otherColumn(Column column) {
    if (!ungrouped.contains(column)) {
      return subqueries.mapArguments(column, this::afterGrouping);
    }
    ColumnReference reference = references.get(column);
    throw (reference == null ? select : reference.token())
        .error(
            SqlState.GROUPING_ERROR,
            "column \"%s\" must be in GROUP BY or in an aggregate"
                .formatted(reference == null ? column.name() : reference.column()));
  }

  /** An argument is not computed for the rows that a FILTER leaves out. */
  private Expr guarded(Expr value, Optional<Expr> filter) {
    boolean mayFail = filter.isPresent() && subqueries.risk(value).matters();
    return mayFail ? ConditionalFunctionResolver.when(filter.get(), value) : value;
  }

  private GroupByPlanner grouping() {
    if (grouping == null) {
      grouping = new GroupByPlanner(input, List.of());
    }
    return grouping;
  }
}
