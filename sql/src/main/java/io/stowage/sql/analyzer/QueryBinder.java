package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Unnest;
import io.stowage.model.table.Field;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.planbuilder.SetOperationPlanner;
import io.stowage.sql.planbuilder.ValuesAndSeriesPlanner;
import io.stowage.sql.subquery.LogicalPlanCopier;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryBody.SetOperation;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.CollectingAggregates;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Binds queries: WITH, set operations and VALUES here, and each SELECT with a binder of its own.
 */
record QueryBinder(StatementBindingContext context) {
  BoundQuery bind(QueryExpression query, NameScope outer) {
    return bind(query, outer, List.of());
  }

  /** If the query is a plain VALUES, each cell is converted to the field that gets it. */
  BoundQuery bind(QueryExpression query, NameScope outer, List<Field> targets) {
    BoundQuery bound = bindClauses(query, outer, targets);
    return bound.withPlan(context.random.resolve(bound.plan()));
  }

  private BoundQuery bindClauses(QueryExpression query, NameScope outer, List<Field> targets) {
    NameScope scope = with(query.with(), outer);
    if (query.body() instanceof QueryBody.Select select) {
      return context.wholeRows.bind(() -> new SelectBinder(context, select, scope).bind(query));
    }
    if (query.orderBy().isEmpty() && query.limit().isEmpty() && query.offset().isEmpty()) {
      return switch (query.body()) {
        case QueryBody.ValuesList values ->
            values(values, scope, query.with().isEmpty() ? targets : List.of());
        case QueryExpression inner -> bind(inner, scope, targets);
        default -> body(query.body(), scope);
      };
    }
    return SelectBinder.sorted(context, body(query.body(), scope), query, scope);
  }

  /** Copies a WITH query's plan for one more reference to it. */
  BoundQuery read(BoundQuery withQuery) {
    if (context.inlinedQueries.contains(withQuery.plan())) {
      return BoundQuery.of(withQuery.relation(), withQuery.names(), withQuery.order());
    }
    LogicalPlanCopier.Copy copy = LogicalPlanCopier.copy(context.subqueries, withQuery.plan());
    List<BoundExpression> fields =
        withQuery.fields().stream().map(f -> f.map(copy.renaming()::expr)).toList();
    return new BoundQuery(
        copy.plan(), withQuery.names(), fields, withQuery.order().renamed(copy.renaming()), true);
  }

  /** A WITH query is computed once, unless it reads the row of an enclosing query. */
  NameScope with(List<QueryExpression.WithQuery> queries, NameScope outer) {
    NameScope scope = outer;
    Set<String> names = new HashSet<>();
    for (QueryExpression.WithQuery written : queries) {

      SqlToken name = written.name();
      if (!names.add(name.value())) {
        throw name.error(
            SqlState.DUPLICATE_ALIAS, "WITH has two queries named \"%s\"".formatted(name.value()));
      }
      NameScope earlier = scope;
      BoundQuery query = context.volatileReads.subquery(() -> withQuery(written, earlier));
      LogicalPlan plan = query.plan();
      if (context.subqueries.freeColumns(plan).isEmpty()) {
        plan = forReaders(plan, written.isReadOnce(), outer.outer().isPresent());
      }
      scope = scope.with(name.value(), query.withPlan(plan));
    }
    return scope;
  }

  /**
   * A shared subplan is computed whatever its readers' conditions. That must not make it fail where
   * a WHERE guards its function in FROM, or a CASE skips the subquery that has it.
   */
  private LogicalPlan forReaders(LogicalPlan plan, boolean isReadOnce, boolean isInSubquery) {
    if (isReadOnce
        && context.subqueries.risk(plan).matters()
        && (isInSubquery || plan.nodes().anyMatch(node -> node.operator() instanceof Unnest))) {
      context.inlinedQueries.add(plan);
      return plan;
    }
    LogicalPlan shared = context.shared.rereadable(context.decorrelator.decorrelate(plan));
    if (isInSubquery
        && context.readsOfRecursions.isEmpty()
        && shared.operator() instanceof MaterializedScan scan) {
      context.shared.allowSkipping(scan);
    }
    return shared;
  }

  private BoundQuery withQuery(QueryExpression.WithQuery written, NameScope outer) {
    NameScope scope =
        written.recursive().isPresent() ? outer.reserving(written.name().value()) : outer;
    return written
        .recursive()
        .flatMap(_ -> new RecursiveQueryBinder(context, written).bind(scope))
        .orElseGet(() -> bind(written.query(), scope).renamed(written.columns()));
  }

  BoundQuery body(QueryBody body, NameScope scope) {
    return switch (body) {
      case QueryExpression query -> bind(query, scope);
      case QueryBody.Select select -> bind(QueryExpression.of(select), scope);
      case QueryBody.ValuesList values -> values(values, scope, List.of());
      case SetOperation operation -> setOperation(operation, scope);
    };
  }

  private BoundQuery setOperation(SetOperation operation, NameScope scope) {
    boolean isUnion = operation.kind() == SetOperation.Kind.UNION;
    List<QueryBody> written =
        isUnion ? branches(operation, operation.all()).toList() : operation.inputs();
    List<BoundQuery> inputs = new ArrayList<>();
    for (QueryBody input : written) {
      inputs.add(body(input, scope));
      if (inputs.getLast().fields().size() != inputs.getFirst().fields().size()) {
        throw input
            .token()
            .error(
                SqlState.SYNTAX_ERROR,
                "the queries of %s differ in their number of columns".formatted(operation.kind()));
      }
    }
    if (isUnion && operation.all()) {
      return written.get(1).token().locateErrors(() -> concatenated(inputs));
    }
    List<RelationPlan> relations = inputs.stream().map(BoundQuery::relation).toList();
    SetOperationPlanner operations = new SetOperationPlanner(context.ids);
    Supplier<RelationPlan> combined =
        () ->
            isUnion
                ? operations.union(relations, false)
                : operations.intersectOrExcept(
                    relations.getFirst(),
                    relations.getLast(),
                    operation.kind() == SetOperation.Kind.INTERSECT,
                    operation.all());
    return BoundQuery.of(written.get(1).token().locateErrors(combined), inputs.getFirst().names());
  }

  /** UNION ALL, whose order is the number of a row's input, and then that input's own order. */
  private BoundQuery concatenated(List<BoundQuery> inputs) {
    boolean hasKeys = inputs.stream().anyMatch(input -> !input.order().keys().isEmpty());
    RelationOrder.Ties ties = RelationOrder.Ties.NONE;
    List<RelationPlan> numbered = new ArrayList<>();
    for (BoundQuery input : inputs) {
      List<BoundExpression> fields = new ArrayList<>(input.fields());
      fields.add(BoundExpression.whole(numbered.size()));
      if (hasKeys) {
        fields.add(BoundExpression.of(CollectingAggregates.packed(input.order().keys())));
      }
      numbered.add(new RelationPlan(input.plan(), fields));
      ties = ties.or(input.order().ties());
    }
    return BoundQuery.orderedByRest(
        new SetOperationPlanner(context.ids).union(numbered, true),
        inputs.getFirst().names(),
        ties);
  }

  /**
   * Flattens nested UNIONs into their inputs. Below a UNION that removes duplicates, a nested UNION
   * need not remove its own.
   */
  private static Stream<QueryBody> branches(QueryBody body, boolean all) {
    return body instanceof SetOperation union
            && union.kind() == SetOperation.Kind.UNION
            && (union.all() || !all)
        ? union.inputs().stream().flatMap(input -> branches(input, all))
        : Stream.of(body);
  }

  private BoundQuery values(QueryBody.ValuesList values, NameScope outer, List<Field> targets) {
    if (context.environment.givenRows().isPresent()) {
      LogicalPlan given = context.environment.givenRows().get().table(context.ids, targets);
      List<Column> columns = given.columns();
      return insertedRows(given, columns.subList(0, columns.size() - 1), targets);
    }
    if (context.environment.gathered().isPresent()) {
      return gatheredValues(values, outer, targets, context.environment.gathered().get());
    }
    ExpressionBinder cells =
        new ExpressionBinder(
            context, outer.nested(FromClauseNamespace.empty(), ClauseContext.plain("VALUES")));
    UntypedReadings readings = context.environment.readings();
    int width = values.rows().getFirst().fields().size();
    List<List<BoundExpression>> rows = new ArrayList<>();
    for (ExpressionSyntax.Row row : values.rows()) {
      if (row.fields().size() != width) {
        throw row.token().error(SqlState.SYNTAX_ERROR, "the rows of VALUES differ in length");
      }
      int start = readings.count();
      List<BoundExpression> terms = new ArrayList<>();
      for (ExpressionSyntax cell : row.fields()) {
        terms.add(
            terms.size() < targets.size()
                ? cells.assigned(cell, targets.get(terms.size()))
                : cells.bind(cell));
      }
      if (!targets.isEmpty()) {
        readings.endRow(start);
      }
      if (values.rows().size() > 1) {
        terms.add(BoundExpression.whole(rows.size()));
      }
      rows.add(terms);
    }
    var list =
        values.token().locateErrors(() -> new ValuesAndSeriesPlanner(context.ids).values(rows));
    context.subqueries.noteValuesList(list.plan());
    return BoundQuery.orderedByRest(
        list,
        IntStream.rangeClosed(1, width).mapToObj(i -> "column" + i).toList(),
        RelationOrder.Ties.NONE);
  }

  /** The rows that all executions of an INSERT propose, in their order. */
  private BoundQuery gatheredValues(
      QueryBody.ValuesList values,
      NameScope outer,
      List<Field> targets,
      GatheredParameters gathered) {
    int width = values.rows().getFirst().fields().size();
    if (width > targets.size()
        || values.rows().stream().anyMatch(row -> row.fields().size() != width)) {
      throw gathered.cutAt(0);
    }
    // Unlike in VALUES, a random value is computed for each row here.
    ExpressionBinder cells =
        new ExpressionBinder(
            context, outer.nested(FromClauseNamespace.empty(), ClauseContext.plain("INSERT")));
    List<Expr> row =
        IntStream.range(0, width)
            .mapToObj(
                cell ->
                    gathered.liftCell(
                        context.ids,
                        number ->
                            cells
                                .assigned(
                                    values.rows().get(number).fields().get(cell), targets.get(cell))
                                .value()))
            .toList();
    return insertedRows(gathered.takeTable(context.ids), row, targets);
  }

  /** The last column of {@code table} is each row's position. */
  private BoundQuery insertedRows(
      LogicalPlan table, List<? extends Expr> row, List<Field> targets) {
    LogicalPlanBuilder plan = new LogicalPlanBuilder(context.ids, table);
    List<BoundExpression> fields = new ArrayList<>();
    for (Expr cell : row) {
      fields.add(
          BoundExpression.of(
              cell instanceof Literal ? cell : plan.column(cell), targets.get(fields.size())));
    }
    fields.add(BoundExpression.of(table.columns().getLast()));
    return BoundQuery.orderedByRest(
        new RelationPlan(plan.build(), fields),
        IntStream.rangeClosed(1, row.size()).mapToObj(i -> "column" + i).toList(),
        RelationOrder.Ties.NONE);
  }
}
