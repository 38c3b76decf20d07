package io.stowage.sql.analyzer;

import com.google.common.collect.Streams;
import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.expr.WindowFrame;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.RecursiveRows;
import io.stowage.model.type.DataType;
import io.stowage.sql.planbuilder.GroupByPlanner;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.planbuilder.SetOperationPlanner;
import io.stowage.sql.planbuilder.WindowPlanner;
import io.stowage.sql.syntax.QueryBody;
import io.stowage.sql.syntax.QueryBody.SetOperation;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.TypeCoercion;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Binds a query of WITH RECURSIVE that reads itself. {@link RecursiveRows} shows its plan. */
record RecursiveQueryBinder(StatementBindingContext context, QueryExpression.WithQuery written) {
  /** Empty if the query is not a UNION whose last term reads it. */
  Optional<BoundQuery> bind(NameScope outer) {
    return bind(outer, !context.orders.defers());
  }

  /**
   * With {@code countsRounds}, two hidden columns hold a row's round and its position in that. They
   * are the order of the rows. Random values need them too, since those are a function of their
   * row, and under UNION ALL a row can come again in a later round.
   */
  private Optional<BoundQuery> bind(NameScope outer, boolean countsRounds) {
    QueryExpression query = written.query();
    if (!(query.body() instanceof SetOperation union) || union.kind() != SetOperation.Kind.UNION) {
      return Optional.empty();
    }
    QueryBinder queries = new QueryBinder(context);
    NameScope scope = queries.with(query.with(), outer);
    List<QueryBody> leading = union.inputs().subList(0, union.inputs().size() - 1);
    BoundQuery first =
        queries
            .body(
                leading.size() == 1
                    ? leading.getFirst()
                    : new SetOperation(union.kind(), union.all(), leading),
                scope)
            .renamed(written.columns());
    List<Column> shape =
        Streams.zip(
                first.names().stream(),
                first.fields().stream(),
                (name, field) ->
                    context.ids.fresh(
                        name, TypeCoercion.undeclared(field.value()).type().unmodified()))
            .toList();

    List<Column> stored = new ArrayList<>(shape);
    if (countsRounds) {
      stored.add(context.ids.fresh("round", DataType.BIGINT));
      stored.add(context.ids.fresh("position", DataType.BIGINT));
    }
    MaterializedScan previous = parts().rows(stored, Optional.empty());
    int randomCalls = context.random.calls();
    context.readsOfRecursions.put(previous, new HashSet<>());
    BoundQuery next =
        queries.body(
            union.inputs().getLast(), scope.with(written.name().value(), roundOf(previous, first)));
    int reads = Objects.requireNonNull(context.readsOfRecursions.remove(previous)).size();
    if (reads == 0) {
      return Optional.empty();
    }
    if (reads > 1) {
      throw written
          .name()
          .error(SqlState.INVALID_RECURSION, "a recursive query may read itself only once");
    }
    if (!query.orderBy().isEmpty() || query.limit().isPresent() || query.offset().isPresent()) {
      throw written.name().unsupported("ORDER BY, LIMIT or OFFSET in a recursive query");
    }

    if (union.all() && !countsRounds && context.random.calls() > randomCalls) {
      return bind(outer, true);
    }
    RelationPlan start = converted(first, shape);
    RelationPlan step = converted(next, shape);
    if (countsRounds) {
      start = withRound(start, first.order(), LogicalPlanBuilder.oneRow(), Literal.bigint(0));
      step = withRoundAfter(step, next.order(), parts().reading(previous));
    }
    RecursiveRows.Rounds rounds =
        union.all()
            ? new RecursiveRows.Rounds(
                apart(start), apart(step), previous, Optional.empty(), Optional.empty())
            : withoutRepeats(start, step, previous, shape.size());
    return Optional.of(
        BoundQuery.orderedByRest(
            RelationPlan.of(LogicalPlan.of(parts().rows(stored, Optional.of(rounds)))),
            first.names(),
            context.orders.defers() ? RelationOrder.Ties.DEFERRED : RelationOrder.Ties.UNORDERED));
  }

  private RelationPlan withRoundAfter(
      RelationPlan step, RelationOrder order, RelationPlan previous) {
    GroupByPlanner all =
        new GroupByPlanner(new LogicalPlanBuilder(context.ids, previous.plan()), List.of());
    Expr last = all.accumulator().max(previous.fields().get(step.fields().size()).value());
    return withRound(
        step,
        order,
        all.finish().build(),
        FunctionCall.of(ScalarFunction.ADD, DataType.BIGINT, last, Literal.bigint(1)));
  }

  private RelationPlan withRound(
      RelationPlan term, RelationOrder order, LogicalPlan oneRow, Expr round) {
    LogicalPlanBuilder plan =
        new LogicalPlanBuilder(context.ids, term.plan()).join(JoinKind.INNER, oneRow, List.of());
    List<BoundExpression> fields = new ArrayList<>(term.fields());
    fields.add(BoundExpression.of(plan.column(round, "round")));
    fields.add(order.keys().isEmpty() ? BoundExpression.of(Literal.bigint(0)) : rank(plan, order));
    return plan.select(fields);
  }

  private static BoundExpression rank(LogicalPlanBuilder plan, RelationOrder order) {
    WindowPlanner window = new WindowPlanner(plan, List.of(), order.keys());
    BoundExpression rank = window.call("rank", List.of(), WindowFrame.WHOLE);
    window.finish();
    return rank;
  }

  private RecursiveRows.Rounds withoutRepeats(
      RelationPlan start, RelationPlan step, MaterializedScan previous, int width) {
    SetOperationPlanner sets = new SetOperationPlanner(context.ids);
    MaterializedScan earlier = parts().rows(previous.columns(), Optional.empty());
    MaterializedScan next = apart(sets.except(step, parts().reading(earlier), width));
    return new RecursiveRows.Rounds(
        apart(sets.distinct(List.of(start), width)),
        next,
        previous,
        Optional.of(earlier),
        Optional.of(
            apart(sets.distinct(List.of(parts().reading(next), parts().reading(earlier)), width))));
  }

  private RecursionPlanner parts() {
    return new RecursionPlanner(context);
  }

  /** The rows of the round before, which have an order only if the first term gave them one. */
  private static BoundQuery roundOf(MaterializedScan scan, BoundQuery first) {
    BoundQuery rows =
        BoundQuery.orderedByRest(
            RelationPlan.of(LogicalPlan.of(scan)), first.names(), RelationOrder.Ties.UNORDERED);
    return first.order().keys().isEmpty() ? BoundQuery.of(rows.relation(), rows.names()) : rows;
  }

  /** As in PostgreSQL, the first term decides the types, and the other must not widen them. */
  private RelationPlan converted(BoundQuery term, List<Column> shape) {
    if (term.fields().size() != shape.size()) {
      throw written
          .name()
          .error(SqlState.SYNTAX_ERROR, "the queries of UNION differ in their number of columns");
    }
    LogicalPlanBuilder plan = new LogicalPlanBuilder(context.ids, term.plan());
    List<BoundExpression> fields = new ArrayList<>();
    for (Column column : shape) {
      Expr value =
          written
              .name()
              .locateErrors(
                  () ->
                      TypeCoercion.unify(
                              List.of(BoundExpression.of(column), term.fields().get(fields.size())))
                          .getLast());
      if (!value.type().equals(column.type())) {
        throw written
            .name()
            .error(
                SqlState.DATATYPE_MISMATCH,
                "column \"%s\" is %s in the first term, but %s overall; cast it there"
                    .formatted(column.name(), column.type(), value.type()));
      }
      fields.add(BoundExpression.of(plan.column(value, column.name())));
    }
    return new RelationPlan(plan.select(term.order().keptBeside(fields)).plan(), fields);
  }

  private MaterializedScan apart(RelationPlan term) {
    if (!context.subqueries.freeColumns(term.plan()).isEmpty()) {
      throw written
          .name()
          .unsupported(
              "a recursive query that reads an enclosing query's columns",
              "start it from all their values, carry those along, and join on them");
    }
    MaterializedScan scan = parts().term(term);
    if (context.readsOfRecursions.keySet().stream()
        .anyMatch(other -> context.shared.reads(LogicalPlan.of(scan), other.outputId()))) {
      throw written.name().unsupported("a recursive query that reads the one around it");
    }
    return scan;
  }
}
