package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.external.ExternalTableName;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.type.DataType;
import io.stowage.sql.analyzer.FromClauseNamespace.VisibleColumn;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.planbuilder.LogicalPlanBuilder;
import io.stowage.sql.planbuilder.RelationPlan;
import io.stowage.sql.planbuilder.UnnestPlanner;
import io.stowage.sql.subquery.OuterValueForms;
import io.stowage.sql.subquery.RowCountBound;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.FromClauseItem;
import io.stowage.sql.syntax.FromClauseItem.Alias;
import io.stowage.sql.syntax.FromClauseItem.JoinCriteria;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.PaddedText;
import io.stowage.sql.typing.ScalarFunctionResolver;
import io.stowage.sql.typing.TypeCoercion;
import io.stowage.sql.typing.TypeDetail;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Binds a FROM clause. A lateral join is planned like any other join. Its right side simply reads
 * columns of its left side, and the decorrelator removes that dependency later.
 *
 * @param outer the scope around the query that has this clause
 */
record FromClauseBinder(StatementBindingContext context, NameScope outer) {
  /** A plan, the names of its columns, and the order of its rows. */
  record BoundFrom(LogicalPlan plan, FromClauseNamespace names, RelationOrder order) {
    BoundFrom(LogicalPlan plan, FromClauseNamespace names) {
      this(plan, names, RelationOrder.NONE);
    }
  }

  BoundFrom bind(Optional<FromClauseItem> from) {
    return from.map(item -> bind(item, FromClauseNamespace.empty()))
        .orElseGet(
            () ->
                new BoundFrom(
                    LogicalPlanBuilder.oneRow(),
                    FromClauseNamespace.empty(),
                    RelationOrder.ONE_ROW));
  }

  /**
   * Makes a query usable as an item of FROM. Each output gets a column of its own, even a constant
   * or a repeated one, because an outer join must be able to make it NULL, and a grouping set must
   * be able to leave out just one of two equal columns.
   */
  BoundFrom source(BoundQuery query, Optional<SqlToken> name) {
    Set<Column> taken = new HashSet<>();
    List<Assignment> copies = new ArrayList<>();
    name.flatMap(own -> context.wholeRows.mark(own, context.ids)).ifPresent(copies::add);
    List<BoundExpression> values = new ArrayList<>();
    for (BoundExpression field : query.fields()) {
      String fieldName = query.names().get(values.size());
      UnaryOperator<Expr> ownColumn =
          value -> {
            if (value instanceof Column column && taken.add(column)) {
              return column;
            }
            copies.add(new Assignment(context.ids.fresh(fieldName, value.type()), value));
            context.constants.add(copies.getLast().column(), value);
            return copies.getLast().column();
          };
      values.add(
          (field instanceof BoundExpression.Untyped ? BoundExpression.of(field.value()) : field)
              .map(ownColumn));
    }
    return new BoundFrom(
        new LogicalPlanBuilder(context.ids, query.plan()).extend(copies).build(),
        FromClauseNamespace.of(name, query.names(), values),
        query.order());
  }

  /** {@code before} has the sources to the left, which only what is lateral can see. */
  private BoundFrom bind(FromClauseItem item, FromClauseNamespace before) {
    return switch (item) {
      case FromClauseItem.NamedTable(List<SqlToken> name, Optional<Alias> alias) ->
          named(name, alias);
      case FromClauseItem.DerivedTable(
              QueryExpression query,
              boolean lateral,
              Optional<Alias> alias) ->
          aliased(
              new QueryBinder(context).bind(query, lateral ? lateralScope(before) : outer),
              Optional.empty(),
              alias);
      case FromClauseItem.TableFunction function -> rowsOf(function, before);
      case FromClauseItem.JoinedTable join -> join(join, before);
      case FromClauseItem.AliasedJoin(FromClauseItem join, Alias alias) -> {
        BoundFrom joined = bind(join, before);
        List<VisibleColumn> columns = joined.names().columns();
        RelationPlan relation =
            new RelationPlan(joined.plan(), columns.stream().map(VisibleColumn::value).toList());
        yield aliased(
            BoundQuery.of(
                relation, columns.stream().map(VisibleColumn::name).toList(), joined.order()),
            Optional.empty(),
            Optional.of(alias));
      }
    };
  }

  private BoundFrom aliased(BoundQuery query, Optional<SqlToken> ownName, Optional<Alias> alias) {
    return source(
        query.renamed(alias.map(Alias::columns).orElse(List.of())),
        alias.map(Alias::name).or(() -> ownName));
  }

  private BoundFrom named(List<SqlToken> name, Optional<Alias> alias) {
    Optional<SqlToken> ownName = Optional.of(name.getLast());
    Optional<BoundQuery> visible =
        name.size() == 1 ? outer.withQuery(name.getFirst()) : Optional.empty();
    if (visible.isPresent()) {
      BoundQuery withQuery = visible.get();
      if (withQuery.plan().operator() instanceof MaterializedScan scan) {
        context.readsOfRecursions.getOrDefault(scan, new HashSet<>()).add(name.getFirst());
      }
      return aliased(new QueryBinder(context).read(withQuery), ownName, alias);
    }
    RelationBinder relations = new RelationBinder(context);
    List<BoundQuery> present = new ArrayList<>();
    BoundFrom table =
        aliased(
            name.getFirst().locateErrors(() -> relations.bind(name, present::add)), ownName, alias);
    FromClauseNamespace names = table.names();
    if (!present.isEmpty() && alias.map(Alias::columns).orElse(List.of()).isEmpty()) {
      names = names.withWholeRow(present.getFirst());
    }
    return new BoundFrom(
        table.plan(),
        alias.isPresent() ? names : names.inSchema(relations.schemaOf(name)),
        table.order());
  }

  private BoundFrom rowsOf(FromClauseItem.TableFunction function, FromClauseNamespace before) {
    boolean readsFiles = ExternalTableName.FUNCTIONS.contains(function.name().value());
    if (readsFiles && (function.withOrdinality() || !function.declared().isEmpty())) {
      throw function
          .name()
          .unsupported(
              "ORDINALITY, or a list of types, for files",
              "use row_number(), or the option columns");
    }
    if (readsFiles && context.isInFunction()) {
      throw function.name().unsupported("reading files in a function", "make a table of them");
    }
    NameScope scope = lateralScope(before);
    SqlToken name =
        function
            .name()
            .synthetic(function.name().kind(), ObjectNames.localName(function.name().value()));
    List<BoundQuery> present = new ArrayList<>();
    BoundQuery query =
        readsFiles
            ? new ExternalTableCallBinder(context, scope).bind(function)
            : SqlFunctionBinder.find(context, function.name())
                .map(
                    defined -> name.locateErrors(() -> defined.rows(function, scope, present::add)))
                .orElseGet(() -> new RowFunctionCallBinder(context, scope).bind(function));
    BoundFrom rows = aliased(query, Optional.of(name), function.alias());
    if (!present.isEmpty() && function.alias().map(Alias::columns).orElse(List.of()).isEmpty()) {
      rows =
          new BoundFrom(rows.plan(), rows.names().withWholeRow(present.getFirst()), rows.order());
    }
    return readsFiles || query.fields().size() > 1 || !function.declared().isEmpty()
        ? rows
        : new BoundFrom(rows.plan(), rows.names().asScalar(), rows.order());
  }

  private NameScope lateralScope(FromClauseNamespace before) {
    return outer.nested(before, ClauseContext.plain("FROM"));
  }

  private BoundFrom join(FromClauseItem.JoinedTable join, FromClauseNamespace before) {
    BoundFrom first = bind(join.left(), before);
    BoundFrom second = bind(join.right(), before.followedBy(first.names()));
    RelationOrder ofFirst = first.order();
    RelationOrder ofSecond =
        RowCountBound.of(second.plan()) == RowCountBound.ANY
            ? second.order()
            : RelationOrder.ONE_ROW;
    if (!ofSecond.keys().isEmpty() && reads(second.plan(), first.plan())) {
      LogicalPlanBuilder rows = new LogicalPlanBuilder(context.ids, first.plan());
      ofFirst = context.orders.beforeExpansion(rows, ofFirst);
      first = new BoundFrom(rows.build(), first.names());
    }
    BoundFrom joined = join(join, first, second);
    return new BoundFrom(
        joined.plan(),
        joined.names(),
        join.kind() == JoinKind.RIGHT
            ? ofSecond.joinedWith(ofFirst)
            : ofFirst.joinedWith(ofSecond));
  }

  private boolean reads(LogicalPlan right, LogicalPlan left) {
    Set<Column> free = context.subqueries.freeColumns(right);
    return !free.isEmpty() && !Collections.disjoint(free, left.columns());
  }

  private BoundFrom join(FromClauseItem.JoinedTable join, BoundFrom first, BoundFrom second) {
    OuterValueForms forms = new OuterValueForms(context.subqueries, first.plan().columns());
    BoundFrom right = new BoundFrom(forms.restore(second.plan()), second.names());
    BoundFrom left =
        forms.assignments().isEmpty()
            ? first
            : new BoundFrom(
                new LogicalPlanBuilder(context.ids, first.plan())
                    .extend(forms.assignments())
                    .build(),
                first.names());
    boolean isLateral = reads(right.plan(), left.plan());
    if (join.kind().pads(JoinSide.LEFT) && isLateral) {
      throw join.token()
          .error(
              SqlState.INVALID_COLUMN_REFERENCE,
              "only an inner or a left join can have a LATERAL right side");
    }
    for (JoinSide side : JoinSide.values()) {
      if (join.kind().pads(side)) {
        context.constants.remove(side.of(List.of(left, right)).plan().columns());
      }
    }
    FromClauseNamespace names = left.names().joinedWith(right.names());
    LogicalPlanBuilder plan = new LogicalPlanBuilder(context.ids, left.plan());
    if (join.criteria() instanceof JoinCriteria.Nearest(JoinCriteria among)) {
      AsofJoinBinder asof = new AsofJoinBinder(context, join);
      return among instanceof JoinCriteria.Using(List<SqlToken> columns)
          ? using(
              JoinKind.LEFT,
              columns,
              ">=",
              List.of(left, right),
              on -> asof.join(plan, right.plan(), on))
          : on(
              ((JoinCriteria.On) among).condition(),
              names,
              on -> asof.join(plan, right.plan(), on));
    }
    Function<List<Expr>, LogicalPlanBuilder> joined =
        on ->
            isLateral && UnnestPlanner.tryJoinInPlace(plan, join.kind(), second.plan(), on)
                ? plan
                : plan.join(join.kind(), right.plan(), on);
    if (join.criteria() instanceof JoinCriteria.On(ExpressionSyntax condition)) {
      return on(condition, names, joined);
    }
    List<SqlToken> common =
        join.criteria() instanceof JoinCriteria.Using(List<SqlToken> columns)
            ? columns
            : commonNames(join.token(), left.names(), right.names());
    return using(join.kind(), common, "=", List.of(left, right), joined);
  }

  private BoundFrom on(
      ExpressionSyntax syntax,
      FromClauseNamespace names,
      Function<List<Expr>, LogicalPlanBuilder> joined) {
    Expr condition =
        new ExpressionBinder(context, outer.nested(names, ClauseContext.plain("ON")))
            .condition(syntax);
    return new BoundFrom(joined.apply(condition.conjuncts()).build(), names);
  }

  /** The columns must be equal, but for the last, which {@code lastComparison} compares. */
  private BoundFrom using(
      JoinKind kind,
      List<SqlToken> common,
      String lastComparison,
      List<BoundFrom> sides,
      Function<List<Expr>, LogicalPlanBuilder> joined) {
    BoundFrom left = sides.getFirst();
    BoundFrom right = sides.getLast();
    FromClauseNamespace names = left.names().joinedWith(right.names());
    List<List<VisibleColumn>> pairs =
        common.stream().map(name -> List.of(required(name, left), required(name, right))).toList();
    List<Expr> conditions = new ArrayList<>();
    for (List<VisibleColumn> pair : pairs) {
      String comparison = conditions.size() == pairs.size() - 1 ? lastComparison : "=";
      conditions.add(
          common.get(conditions.size()).locateErrors(() -> ofBoth(comparison, pair).value()));
    }
    LogicalPlanBuilder plan = joined.apply(conditions);
    List<VisibleColumn> columns = new ArrayList<>();
    for (List<VisibleColumn> pair : pairs) {
      columns.add(merged(kind, pair, plan));
    }
    Set<VisibleColumn> paired = pairs.stream().flatMap(List::stream).collect(Collectors.toSet());
    names.columns().stream().filter(column -> !paired.contains(column)).forEach(columns::add);
    return new BoundFrom(plan.build(), names.withVisibleColumns(columns));
  }

  /**
   * The column that USING merges from both sides. Where possible it is one side's own column, so
   * that the optimizer sees that side's layout. Where PostgreSQL widens its type it is a cast of
   * that column.
   */
  private VisibleColumn merged(JoinKind kind, List<VisibleColumn> pair, LogicalPlanBuilder plan) {
    String name = pair.getFirst().name();
    BoundExpression either = ofBoth("coalesce", pair);
    if (kind == JoinKind.FULL) {
      return new VisibleColumn(
          Optional.empty(), name, either.map(value -> plan.column(value, name)));
    }
    Predicate<JoinSide> isWidest =
        side ->
            !(either instanceof BoundExpression.Typed(Expr value, TypeDetail detail))
                || (side.of(pair).value().is(value.type().kind())
                    && (!either.is(DataType.Kind.DECIMAL)
                        || side.of(pair).value().value().type().equals(value.type()))
                    && (!either.is(DataType.Kind.TEXT)
                        || (side.of(pair).value().detail().equals(detail)
                            && side.of(pair).value().value().type().equals(value.type()))));
    JoinSide side =
        kind == JoinKind.RIGHT
                || (kind == JoinKind.INNER
                    && !isWidest.test(JoinSide.LEFT)
                    && isWidest.test(JoinSide.RIGHT))
            ? JoinSide.RIGHT
            : JoinSide.LEFT;
    BoundExpression own = side.of(pair).value();
    if (isWidest.test(side) || (PaddedText.isPadded(own) && PaddedText.isPadded(either))) {
      return side.of(pair);
    }
    BoundExpression widened = BoundExpression.of(TypeCoercion.to(own, either.value().type()));
    return new VisibleColumn(
        Optional.empty(),
        name,
        either.is(DataType.Kind.TEXT) ? widened.with(either.detail()) : widened);
  }

  private static BoundExpression ofBoth(String function, List<VisibleColumn> pair) {
    return ScalarFunctionResolver.call(function, pair.getFirst().value(), pair.getLast().value());
  }

  private static List<SqlToken> commonNames(
      SqlToken at, FromClauseNamespace left, FromClauseNamespace right) {
    return left.columns().stream()
        .map(column -> at.synthetic(SqlToken.Kind.QUOTED_NAME, column.name()))
        .filter(name -> right.column(name).isPresent())
        .toList();
  }

  private static VisibleColumn required(SqlToken name, BoundFrom side) {
    return side.names()
        .column(name)
        .orElseThrow(
            () ->
                name.error(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" must be on both sides of the join".formatted(name.value())));
  }
}
