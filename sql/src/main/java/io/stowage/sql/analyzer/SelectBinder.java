package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Limit;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.GroupByPlanner;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.OrderByItem;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ComparisonKeys;
import io.stowage.sql.typing.LiteralTyping;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Binds one SELECT. Its expressions are first bound to the columns of FROM, with aggregates and
 * window functions collected on the way. Only then is it known whether the query is grouped; if so,
 * they are restated in terms of the groups. The operators follow in SQL's logical order.
 */
final class SelectBinder {
  private final StatementBindingContext context;
  private final QueryBody.Select select;

  private final NameScope scope;
  private final LogicalPlanBuilder plan;
  private final SelectList list;
  private final AggregationAnalyzer aggregation;
  private final WindowFunctionAnalyzer windows;
  private final SelectListRowFunctions rowFunctions;

  /**
   * As in PostgreSQL, the rows of FROM keep their order until something else orders or groups them.
   */
  private final RelationOrder inputOrder;

  /**
   * The column computed for each expression, so that a sort key that equals an output uses the same
   * column.
   */
  private final Map<Expr, Column> computed = new HashMap<>();

  SelectBinder(StatementBindingContext context, QueryBody.Select select, NameScope outer) {
    this(context, select, outer, new FromClauseBinder(context, outer).bind(select.from()));
  }

  private SelectBinder(
      StatementBindingContext context,
      QueryBody.Select select,
      NameScope outer,
      FromClauseBinder.BoundFrom from) {
    this.context = context;
    this.select = select;
    this.inputOrder = from.order();

    this.scope = outer.nested(from.names(), ClauseContext.plain("WHERE"));
    this.plan = new LogicalPlanBuilder(context.ids, from.plan());
    this.list = new SelectList(select.items(), scope);
    this.aggregation =
        new AggregationAnalyzer(context, plan, from.names(), select.token(), inputOrder);
    this.windows = new WindowFunctionAnalyzer(select.windows(), context);
    this.rowFunctions = new SelectListRowFunctions(plan);
  }

  /** Applies ORDER BY or LIMIT to a set operation or to VALUES, as if by {@code SELECT * FROM}. */
  static BoundQuery sorted(
      StatementBindingContext context, BoundQuery body, QueryExpression clauses, NameScope outer) {
    FromClauseBinder.BoundFrom from =
        new FromClauseBinder(context, outer).source(body, Optional.empty());
    return new SelectBinder(
            context, QueryBody.Select.all(clauses.token(), Optional.empty()), outer, from)
        .bind(clauses);
  }

  /** Binds the SELECT with the ORDER BY, LIMIT and OFFSET of the query that it is the body of. */
  BoundQuery bind(QueryExpression query) {
    UntypedReadings readings = context.environment.readings();
    int beforeWhere = readings.count();
    select
        .where()
        .ifPresent(where -> plan.filter(binder(scope.clause()).condition(where).conjuncts()));
    int beforeKeys = readings.count();
    select
        .groupBy()
        .ifPresent(
            clause ->
                new GroupByBinder(
                        binder(ClauseContext.plain("GROUP BY").allowing(rowFunctions)), list, plan)
                    .bind(clause, aggregation));

    ClauseContext selectList =
        new ClauseContext(
            "the select list",
            Optional.of(aggregation),
            Optional.of(windows),
            Optional.of(rowFunctions),
            _ -> Optional.empty());
    int beforeOutputs = readings.count();
    List<BoundExpression> outputs =
        list.bind(
            binder(selectList),
            parameter -> readings.noteOutput(parameter, beforeWhere, beforeOutputs));
    // PostgreSQL reads the select list before WHERE, and GROUP BY after HAVING and ORDER BY.
    readings.reorder(beforeWhere, beforeOutputs);
    int beforeHaving = readings.count();
    Function<SqlToken, Optional<BoundExpression>> byName =
        name -> list.named(name, outputs::get).map(outputs::get);
    ClauseContext havingClause =
        new ClauseContext(
            "HAVING", Optional.of(aggregation), Optional.empty(), Optional.empty(), byName);
    Optional<BoundExpression> having =
        select.having().map(binder(havingClause)::condition).map(BoundExpression::of);
    ExpressionBinder keys = binder(selectList.withSelectList(byName));
    Function<ExpressionSyntax, BoundExpression> key =
        e -> list.referredToBy(e, outputs::get).map(outputs::get).orElseGet(() -> keys.bind(e));
    List<BoundExpression> sortKeys =
        query.orderBy().stream().map(OrderByItem::key).map(key).toList();
    readings.reorder(beforeHaving - (beforeOutputs - beforeKeys), beforeHaving);
    List<BoundExpression> distinctOn = select.distinctOn().stream().map(key).toList();
    Optional<BoundExpression> qualify =
        select.qualify().map(keys::condition).map(BoundExpression::of);
    if (!distinctOn.isEmpty() && !sortKeys.isEmpty()) {
      // PostgreSQL would make its rows only after it has kept the first row of each key.
      rowFunctions.requireAbsentOrAmong(Stream.concat(distinctOn.stream(), sortKeys.stream()));
    }
    if (select.distinct()) {
      requireSelected(query.orderBy(), sortKeys, outputs);
    }

    UnaryOperator<BoundExpression> regrouped = group(having);
    RelationOrder kept = aggregation.isUsed() ? RelationOrder.NONE : inputOrder;
    windows.compute(plan, regrouped, kept);
    qualify.map(regrouped).ifPresent(condition -> plan.filter(condition.value().conjuncts()));
    if (rowFunctions.arePending()) {
      kept = context.orders.beforeExpansion(plan, kept);
    }
    RelationOrder ofElements = rowFunctions.plan(regrouped);

    List<BoundExpression> fields = project(outputs.stream().map(regrouped).toList());
    RelationOrder order = select.distinct() ? RelationOrder.NONE : kept.expandedBy(ofElements);
    boolean inherits = query.orderBy().isEmpty();
    if (!inherits) {
      List<SortKey> orderBy =
          order(query.orderBy(), sortKeys.stream().map(regrouped).toList(), distinctOn.isEmpty());
      order =
          order.sortedBy(
              orderBy.isEmpty() || select.distinct()
                  ? orderBy
                  : RelationOrder.both(orderBy, ofElements.sorted()));
    }
    if (!distinctOn.isEmpty()) {
      keepFirstOfEach(distinctOn.stream().map(regrouped).toList(), order.keys());
    }
    limit(query, order.sorted());
    return new BoundQuery(
        plan.select(order.keptBeside(fields)).plan(), list.names(), fields, order, inherits);
  }

  /**
   * Adds the grouping and HAVING if there are any. Returns the function that restates an expression
   * in terms of the resulting columns.
   */
  private UnaryOperator<BoundExpression> group(Optional<BoundExpression> having) {
    boolean grouped = having.isPresent() || aggregation.isUsed();

    if (!grouped) {
      return term -> term;
    }
    aggregation.finish(context.primaryKeys);
    having.ifPresent(
        condition -> plan.filter(aggregation.afterGrouping(condition).value().conjuncts()));
    return aggregation::afterGrouping;
  }

  private List<BoundExpression> project(List<BoundExpression> outputs) {
    List<BoundExpression> fields = new ArrayList<>();
    for (BoundExpression output : outputs) {
      String name = list.names().get(fields.size());
      fields.add(output.isConstant() ? output : output.map(value -> column(value, name)));
    }
    if (!select.distinct()) {
      return fields;
    }
    List<BoundExpression> columns = plan.columns(fields);
    List<Column> keys =
        columns.stream()
            .map(field -> plan.column(ComparisonKeys.groupable(field)))
            .distinct()
            .toList();
    GroupByPlanner distinct =
        new GroupByPlanner(
            plan, keys.isEmpty() ? List.of(plan.column(Literal.TRUE)) : List.copyOf(keys));
    // Values with the same key may differ, and the least of them is shown.
    Map<Expr, Column> ofAnyRow = new HashMap<>();
    keys.forEach(key -> ofAnyRow.put(key, key));
    List<BoundExpression> kept =
        columns.stream()
            .map(
                field ->
                    field.map(
                        part ->
                            ofAnyRow.computeIfAbsent(
                                part, _ -> (Column) distinct.accumulator().min(part))))
            .toList();
    computed.replaceAll((_, column) -> ofAnyRow.getOrDefault(column, column));
    distinct.finish();
    return kept;
  }

  private static void requireSelected(
      List<OrderByItem> written, List<BoundExpression> keys, List<BoundExpression> outputs) {
    for (int i = 0; i < keys.size(); i++) {
      if (!keys.get(i).isConstant() && !outputs.contains(keys.get(i))) {
        throw written
            .get(i)
            .key()
            .token()
            .error(
                SqlState.INVALID_COLUMN_REFERENCE,
                "with SELECT DISTINCT, a key of ORDER BY must be in the select list");
      }
    }
  }

  private List<SortKey> order(
      List<OrderByItem> written, List<BoundExpression> keys, boolean mayBreakTies) {
    Map<Column, SortKey> order = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      if (!keys.get(i).isConstant()) {
        Column column =
            keyColumn(
                keys.get(i),
                mayBreakTies && i == keys.size() - 1
                    ? ComparisonKeys::ordering
                    : ComparisonKeys::sortable);
        order.putIfAbsent(column, new SortKey(column, written.get(i).direction()));
      }
    }
    return List.copyOf(order.values());
  }

  private void keepFirstOfEach(List<BoundExpression> keys, List<SortKey> order) {
    List<Column> columns =
        keys.stream()
            .filter(key -> !key.isConstant())
            .map(key -> keyColumn(key, ComparisonKeys::sortable))
            .toList();
    Expr number = WindowPlanner.rowNumber(plan, columns, order);
    plan.filter(List.of(FunctionCall.predicate(ScalarFunction.EQUAL, number, Literal.bigint(1))));
  }

  private void limit(QueryExpression query, List<SortKey> order) {
    OptionalLong count = rowCount(query.limit(), "LIMIT", SqlState.INVALID_LIMIT);
    OptionalLong offset = rowCount(query.offset(), "OFFSET", SqlState.INVALID_OFFSET);
    if (count.isPresent() || offset.isPresent()) {
      plan.add(new Limit(order, offset.orElse(0), count.orElse(Limit.ALL)));
    }
  }

  /** Empty where there is no such clause, or its value is NULL. */
  private OptionalLong rowCount(
      Optional<ExpressionSyntax> written, String clause, SqlState ifNegative) {
    if (written.isEmpty()) {
      return OptionalLong.empty();
    }
    SqlToken at = written.get().token();
    BoundExpression value = binder(ClauseContext.plain(clause)).bind(written.get());
    if (scope.names().hasAnyOf(value.columns().collect(Collectors.toSet()))) {
      throw at.error(SqlState.INVALID_COLUMN_REFERENCE, clause + " must not read a column");
    }
    if (!value.isConstant()) {
      throw at.unsupported(
          "a subquery or an outer column in " + clause, "filter on row_number() instead");
    }
    OptionalLong count = at.locateErrors(() -> LiteralTyping.whole(value, clause));
    if (count.orElse(0) < 0) {
      throw at.error(ifNegative, clause + " must not be negative");
    }
    return count;
  }

  private Column keyColumn(BoundExpression key, Function<BoundExpression, Expr> comparable) {
    return plan.column(
        comparable.apply(key.map(value -> column(value, OutputColumnNames.UNNAMED))));
  }

  private Column column(Expr value, String name) {
    return computed.computeIfAbsent(
        value,
        _ ->
            name.equals(OutputColumnNames.UNNAMED) ? plan.column(value) : plan.column(value, name));
  }

  private ExpressionBinder binder(ClauseContext clause) {
    return new ExpressionBinder(context, scope.in(clause));
  }
}
