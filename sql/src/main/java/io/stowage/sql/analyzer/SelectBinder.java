package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Call;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Limit;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Windowing;
import io.stowage.sql.syntax.Expression;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.syntax.SortItem;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Literals;
import io.stowage.sql.typing.Spans;
import io.stowage.sql.typing.Term;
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
  private final StatementContext context;
  private final QueryBody.Select select;

  private final Scope scope;
  private final PlanBuilder plan;
  private final SelectList list;
  private final Aggregation aggregation;
  private final WindowCalls windows;
  private final SelectedSeries series;

  /**
   * The column computed for each expression, so that a sort key that equals an output uses the same
   * column.
   */
  private final Map<Expr, Column> computed = new HashMap<>();

  SelectBinder(StatementContext context, QueryBody.Select select, Scope outer) {
    this(context, select, outer, new FromBinder(context, outer).bind(select.from()));
  }

  private SelectBinder(
      StatementContext context, QueryBody.Select select, Scope outer, FromBinder.BoundFrom from) {
    this.context = context;
    this.select = select;

    this.scope = outer.nested(from.names(), Clause.plain("WHERE"));
    this.plan = new PlanBuilder(context.ids, from.plan());
    this.list = new SelectList(select.items(), scope);
    this.aggregation = new Aggregation(context.subqueries, plan, from.names(), select.token());
    this.windows = new WindowCalls(select.windows(), context.ids);
    this.series = new SelectedSeries(plan);
  }

  /** Applies ORDER BY or LIMIT to a set operation or to VALUES, as if by {@code SELECT * FROM}. */
  static BoundQuery sorted(
      StatementContext context, BoundQuery body, QueryExpression clauses, Scope outer) {
    FromBinder.BoundFrom from = new FromBinder(context, outer).source(body, Optional.empty());
    return new SelectBinder(
            context, QueryBody.Select.all(clauses.token(), Optional.empty()), outer, from)
        .bind(clauses);
  }

  /** Binds the SELECT with the ORDER BY, LIMIT and OFFSET of the query that it is the body of. */
  BoundQuery bind(QueryExpression query) {
    select
        .where()
        .ifPresent(where -> plan.filter(binder(scope.clause()).condition(where).conjuncts()));
    select
        .groupBy()
        .ifPresent(
            clause ->
                new GroupByBinder(binder(Clause.plain("GROUP BY")), list, plan)
                    .bind(clause, aggregation));

    Clause selectList =
        new Clause(
            "the select list",
            Optional.of(aggregation),
            Optional.of(windows),
            Optional.of(series),
            _ -> Optional.empty());
    List<Term> outputs = list.bind(binder(selectList));
    Function<Token, Optional<Term>> byName =
        name -> list.named(name, outputs::get).map(outputs::get);
    Clause havingClause =
        new Clause("HAVING", Optional.of(aggregation), Optional.empty(), Optional.empty(), byName);
    Optional<Term> having = select.having().map(binder(havingClause)::condition).map(Term::of);
    ExpressionBinder keys = binder(selectList.seeing(byName));
    Function<Expression, Term> key =
        e -> list.referredToBy(e, outputs::get).map(outputs::get).orElseGet(() -> keys.bind(e));
    List<Term> sortKeys = query.orderBy().stream().map(SortItem::key).map(key).toList();
    List<Term> distinctOn = select.distinctOn().stream().map(key).toList();
    if (select.distinct()) {
      requireSelected(query.orderBy(), sortKeys, outputs);
    }

    UnaryOperator<Term> regrouped = group(having);
    windows.compute(plan, regrouped);
    List<Term> fields = project(outputs.stream().map(regrouped).toList());
    List<SortKey> order = order(query.orderBy(), sortKeys.stream().map(regrouped).toList());
    if (!distinctOn.isEmpty()) {
      keepFirstOfEach(distinctOn.stream().map(regrouped).toList(), order);
    }
    limit(query, order);
    List<Term> needed =
        Stream.concat(fields.stream(), order.stream().map(k -> Term.of(k.column()))).toList();
    return new BoundQuery(plan.select(needed).plan(), list.names(), fields, order);
  }

  /**
   * Adds the grouping and HAVING if there are any. Returns the function that restates an expression
   * in terms of the resulting columns.
   */
  private UnaryOperator<Term> group(Optional<Term> having) {
    boolean grouped = having.isPresent() || aggregation.isUsed();
    if (grouped || windows.isUsed()) {
      series.refuse();
    }
    if (!grouped) {
      return term -> term;
    }
    aggregation.finish();
    having.ifPresent(
        condition -> plan.filter(aggregation.regrouped(condition).value().conjuncts()));
    return aggregation::regrouped;
  }

  private List<Term> project(List<Term> outputs) {
    List<Term> fields = new ArrayList<>();
    for (Term output : outputs) {
      String name = list.names().get(fields.size());
      fields.add(output.isConstant() ? output : output.map(value -> column(value, name)));
    }
    if (!select.distinct()) {
      return fields;
    }
    List<Term> columns = plan.columns(fields);
    List<Column> keys =
        columns.stream().map(field -> plan.column(Spans.groupable(field))).distinct().toList();
    plan.add(Aggregate.of(keys.isEmpty() ? List.of(plan.column(Literal.TRUE)) : keys, List.of()));
    return columns;
  }

  private static void requireSelected(List<SortItem> written, List<Term> keys, List<Term> outputs) {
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

  private List<SortKey> order(List<SortItem> written, List<Term> keys) {
    Map<Column, SortKey> order = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      if (!keys.get(i).isConstant()) {
        Column column = keyColumn(keys.get(i));
        order.putIfAbsent(column, new SortKey(column, written.get(i).direction()));
      }
    }
    return List.copyOf(order.values());
  }

  private void keepFirstOfEach(List<Term> keys, List<SortKey> order) {
    List<Column> columns =
        keys.stream().filter(key -> !key.isConstant()).map(this::keyColumn).toList();
    Expr number = Windowing.rowNumber(plan, columns, order);
    plan.filter(List.of(Call.predicate(ScalarFunction.EQUAL, number, Literal.bigint(1))));
  }

  private void limit(QueryExpression query, List<SortKey> order) {
    OptionalLong count = rowCount(query.limit(), "LIMIT", SqlState.INVALID_LIMIT);
    OptionalLong offset = rowCount(query.offset(), "OFFSET", SqlState.INVALID_OFFSET);
    if (count.isPresent() || offset.isPresent()) {
      plan.add(new Limit(order, offset.orElse(0), count.orElse(Limit.ALL)));
    }
  }

  /** Empty where there is no such clause, or its value is NULL. */
  private OptionalLong rowCount(Optional<Expression> written, String clause, SqlState ifNegative) {
    if (written.isEmpty()) {
      return OptionalLong.empty();
    }
    Token at = written.get().token();
    Term value = binder(Clause.plain(clause)).bind(written.get());
    if (scope.names().hasAnyOf(value.columns().collect(Collectors.toSet()))) {
      throw at.error(SqlState.INVALID_COLUMN_REFERENCE, clause + " must not read a column");
    }
    if (!value.isConstant()) {
      throw at.unsupported(
          "a subquery or an outer column in " + clause, "filter on row_number() instead");
    }
    OptionalLong count = at.blame(() -> Literals.whole(value, clause));
    if (count.orElse(0) < 0) {
      throw at.error(ifNegative, clause + " must not be negative");
    }
    return count;
  }

  private Column keyColumn(Term key) {
    return plan.column(Spans.sortable(key.map(value -> column(value, OutputNames.UNNAMED))));
  }

  private Column column(Expr value, String name) {
    return computed.computeIfAbsent(
        value,
        _ -> name.equals(OutputNames.UNNAMED) ? plan.column(value) : plan.column(value, name));
  }

  private ExpressionBinder binder(Clause clause) {
    return new ExpressionBinder(context, scope.in(clause));
  }
}
