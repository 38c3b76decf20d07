package io.stowage.sql.subquery;

import io.stowage.columns.function.RuntimeErrorRisk;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.UnionAll;
import io.stowage.model.plan.Window;
import io.stowage.model.type.DataType;
import io.stowage.sql.planbuilder.ColumnIdAllocator;
import io.stowage.sql.planbuilder.GroupByPlanner;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.rewrite.draft.OperatorExpressions;
import io.stowage.sql.subquery.ParameterizedSubquery.Answer;
import io.stowage.sql.typing.BoundExpression;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The subqueries in one statement's expressions. An {@link Expr} cannot hold a plan, so each stands
 * there as a placeholder: a column that no operator defines, and that means a call of the subquery.
 * In {@code o.x + 1 IN (SELECT b FROM i WHERE a = o.k)} the arguments are {@code o.k} and {@code
 * o.x + 1}. Whoever asks what an expression reads, or rewrites it, must do so through this class.
 */
public final class SubqueryPlaceholders {
  private final ColumnIdAllocator ids;

  private final Map<SubqueryCall, Column> placeholders = new HashMap<>();
  private final Map<Column, SubqueryCall> calls = new HashMap<>();
  private final Map<Integer, RuntimeErrorRisk> risksOfShared = new HashMap<>();
  private final IdentityHashMap<LogicalPlan, Summary> summaries = new IdentityHashMap<>();
  private final Set<UnionAll> valuesLists = new HashSet<>();

  /** A subquery, and a value for each of its parameters. */
  record SubqueryCall(ParameterizedSubquery subquery, List<Expr> arguments) {}

  private record Summary(Set<Column> freeColumns, RuntimeErrorRisk risk) {}

  public SubqueryPlaceholders(ColumnIdAllocator ids) {
    this.ids = ids;
  }

  /** The value in a plan's only row. Too many rows are an error only where the value is needed. */
  public Expr scalar(LogicalPlan plan, Expr field) {
    LogicalPlanBuilder rows = new LogicalPlanBuilder(ids, plan);
    Expr value = rows.column(field);
    if (RowCountBound.of(plan) == RowCountBound.ANY) {
      GroupByPlanner all = new GroupByPlanner(rows, List.of());
      Expr least = all.accumulator().min(value);
      Expr count = all.accumulator().count(Optional.empty());
      value = FunctionCall.of(ScalarFunction.ONLY_ROW, least.type(), count, least);
      all.finish();
    }
    return call(rows.build(), new Answer.Scalar(value), Map.of(), value.type());
  }

  public Expr exists(LogicalPlan plan) {
    boolean asItsInput =
        switch (plan.operator()) {
          case Project _, Window _ -> true;
          case Limit limit -> limit.offset() == 0 && limit.count() > 0;
          case Aggregate aggregate -> !aggregate.keys().isEmpty();
          default -> false;
        };
    if (asItsInput) {
      return exists(plan.input());
    }
    return RowCountBound.of(plan) == RowCountBound.EXACTLY_ONE
        ? Literal.TRUE
        : call(plan, new Answer.Any(List.of()), Map.of(), DataType.BOOLEAN);
  }

  /**
   * Plans IN or ANY: whether {@code test} holds between the given values and some row of a query.
   */
  public Expr any(
      List<BoundExpression> values,
      RelationPlan query,
      BiFunction<List<BoundExpression>, List<BoundExpression>, Expr> test) {
    LogicalPlanBuilder rows = new LogicalPlanBuilder(ids, query.plan());
    List<BoundExpression> fields = rows.columns(query.fields());
    LogicalPlan plan = rows.build();
    if (fields.size() == 1 && RowCountBound.of(plan) == RowCountBound.EXACTLY_ONE) {
      return test.apply(values, List.of(fields.getFirst().map(field -> scalar(plan, field))));
    }
    Map<Column, Expr> tested = new LinkedHashMap<>();
    UnaryOperator<Expr> asParameter =
        value -> {
          if (value instanceof Literal) {
            return value;
          }
          Column parameter = ids.fresh("tested", value.type());
          tested.put(parameter, value);
          return parameter;
        };
    List<BoundExpression> parameters =
        values.stream().map(value -> value.map(asParameter)).toList();
    Expr tests = test.apply(parameters, fields);
    return call(plan, new Answer.Any(tests.conjuncts()), tested, DataType.BOOLEAN);
  }

  /** The real columns that an expression reads, with repeats. */
  public Stream<Column> reads(Expr expr) {
    return expr.columns()
        .flatMap(
            column ->
                find(column)
                    .map(call -> call.arguments().stream().flatMap(this::reads))
                    .orElseGet(() -> Stream.of(column)));
  }

  /** The columns that a plan reads and does not define: those of enclosing queries. */
  public Set<Column> freeColumns(LogicalPlan plan) {
    return summary(plan).freeColumns();
  }

  /** How an expression can fail, its subqueries included. */
  public RuntimeErrorRisk risk(Expr expr) {
    return expr.columns()
        .flatMap(column -> find(column).stream())
        .map(
            call ->
                call.subquery().answer instanceof Answer.Scalar(Expr value)
                    ? riskBeforeAnswer(call).or(RuntimeErrorRisk.of(value))
                    : riskBeforeAnswer(call))
        .reduce(RuntimeErrorRisk.of(expr), RuntimeErrorRisk::or);
  }

  /**
   * If the column is a placeholder, returns one for the same subquery with changed arguments. Any
   * other column is returned as it is.
   */
  public Column mapArguments(Column column, UnaryOperator<Expr> change) {
    return find(column)
        .map(
            call ->
                new SubqueryCall(call.subquery(), call.arguments().stream().map(change).toList()))
        .map(call -> placeholder(call, column.type()))
        .orElse(column);
  }

  /** An expression that reads other columns, also in the arguments of its subqueries. */
  Expr rename(Expr expr, Map<Column, Column> renaming) {
    return expr.substitute(
        column ->
            renaming.containsKey(column)
                ? renaming.get(column)
                : mapArguments(column, argument -> rename(argument, renaming)));
  }

  Optional<SubqueryCall> find(Column column) {
    SubqueryCall call = calls.get(column);
    if (call != null) {
      ids.budget().spendOnOperator(call.arguments().size());
    }
    return Optional.ofNullable(call);
  }

  public boolean hasSubquery(Expr expr) {
    return !calls.isEmpty() && expr.columns().anyMatch(calls::containsKey);
  }

  /** From now on, a scan of this shared subplan counts as able to fail. */
  void noteRisk(MaterializedScan scan, RuntimeErrorRisk risk) {
    risksOfShared.put(scan.outputId(), risk);
  }

  /** Notes the plan of a VALUES list, which looks like that of a UNION ALL. */
  public void noteValuesList(LogicalPlan plan) {
    if (plan.operator() instanceof UnionAll union) {
      valuesLists.add(union);
    }
  }

  boolean isValuesList(UnionAll union) {
    return valuesLists.contains(union);
  }

  public RuntimeErrorRisk risk(LogicalPlan plan) {
    return summary(plan).risk();
  }

  /**
   * The risk of an error in the arguments and the plan, which are computed before the surrounding
   * expression.
   */
  RuntimeErrorRisk riskBeforeAnswer(SubqueryCall call) {
    return call.arguments().stream()
        .map(this::risk)
        .reduce(call.subquery().risk, RuntimeErrorRisk::or);
  }

  ColumnIdAllocator ids() {
    return ids;
  }

  private Column call(LogicalPlan written, Answer answer, Map<Column, Expr> tested, DataType type) {
    OuterValueForms forms = new OuterValueForms(this, freeColumns(written));
    LogicalPlan plan = forms.restore(written);
    Map<Column, Expr> arguments = new LinkedHashMap<>(tested);
    freeColumns(plan).forEach(column -> arguments.put(column, column));
    forms.assignments().forEach(form -> arguments.put(form.column(), form.value()));
    ParameterizedSubquery subquery =
        new ParameterizedSubquery(plan, List.copyOf(arguments.keySet()), answer, risk(plan));
    return placeholder(new SubqueryCall(subquery, List.copyOf(arguments.values())), type);
  }

  /** Equal calls get one placeholder, so that expressions can be compared. */
  private Column placeholder(SubqueryCall call, DataType type) {
    Column placeholder = placeholders.computeIfAbsent(call, _ -> ids.fresh("subquery", type));
    calls.put(placeholder, call);
    return placeholder;
  }

  private Summary summary(LogicalPlan plan) {
    Summary known = summaries.get(plan);
    if (known != null) {
      return known;
    }
    Set<Column> free = new LinkedHashSet<>();
    RuntimeErrorRisk risk =
        plan.operator() instanceof MaterializedScan scan
            ? risksOfShared.getOrDefault(scan.outputId(), RuntimeErrorRisk.NONE)
            : RuntimeErrorRisk.NONE;
    for (LogicalPlan input : plan.inputs()) {
      Summary below = summary(input);
      free.addAll(below.freeColumns());
      risk = risk.or(below.risk());
    }
    for (Expr expr : OperatorExpressions.of(plan.operator())) {
      reads(expr).forEach(free::add);
      risk = risk.or(risk(expr));
    }
    plan.inputs().forEach(input -> input.columns().forEach(free::remove));
    Summary summary = new Summary(free.isEmpty() ? Set.of() : free, risk);
    summaries.put(plan, summary);
    return summary;
  }
}
