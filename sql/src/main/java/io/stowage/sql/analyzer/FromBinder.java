package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project.Assignment;
import io.stowage.model.plan.Side;
import io.stowage.sql.analyzer.Namespace.Attribute;
import io.stowage.sql.build.PlanBuilder;
import io.stowage.sql.build.Relation;
import io.stowage.sql.syntax.Expression;
import io.stowage.sql.syntax.FromItem;
import io.stowage.sql.syntax.FromItem.Alias;
import io.stowage.sql.syntax.FromItem.Criteria;
import io.stowage.sql.syntax.QueryExpression;
import io.stowage.sql.text.TableName;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Functions;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Binds a FROM clause. A lateral join is planned like any other join. Its right side simply reads
 * columns of its left side, and the decorrelator removes that dependency later.
 *
 * @param outer the scope around the query that has this clause
 */
record FromBinder(StatementContext context, Scope outer) {
  /** A plan, and the names of its columns. */
  record BoundFrom(LogicalPlan plan, Namespace names) {}

  BoundFrom bind(Optional<FromItem> from) {
    return from.map(item -> bind(item, Namespace.empty()))
        .orElseGet(() -> new BoundFrom(PlanBuilder.oneRow(), Namespace.empty()));
  }

  /**
   * Makes a query usable as an item of FROM. Each output gets a column of its own, even a constant
   * or a repeated one, because an outer join must be able to make it NULL, and a grouping set must
   * be able to leave out just one of two equal columns.
   */
  BoundFrom source(BoundQuery query, Optional<Token> name) {
    Set<Column> taken = new HashSet<>();
    List<Assignment> copies = new ArrayList<>();
    List<Term> values = new ArrayList<>();
    for (Term field : query.fields()) {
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
      values.add((field instanceof Term.Untyped ? Term.of(field.value()) : field).map(ownColumn));
    }
    return new BoundFrom(
        new PlanBuilder(context.ids, query.plan()).extend(copies).build(),
        Namespace.of(name, query.names(), values));
  }

  /** {@code before} has the sources to the left, which only what is lateral can see. */
  private BoundFrom bind(FromItem item, Namespace before) {
    return switch (item) {
      case FromItem.Named(List<Token> name, Optional<Alias> alias) ->
          aliased(named(name), Optional.of(name.getLast()), alias);
      case FromItem.Derived(QueryExpression query, boolean lateral, Optional<Alias> alias) ->
          aliased(
              new QueryBinder(context).bind(query, lateral ? lateralScope(before) : outer),
              Optional.empty(),
              alias);
      case FromItem.TableFunction function ->
          aliased(series(function, before), Optional.of(function.name()), function.alias());
      case FromItem.Joined join -> join(join, before);
      case FromItem.Aliased(FromItem join, Alias alias) -> {
        BoundFrom joined = bind(join, before);
        List<Attribute> columns = joined.names().columns();
        Relation relation =
            new Relation(joined.plan(), columns.stream().map(Attribute::value).toList());
        yield aliased(
            BoundQuery.of(relation, columns.stream().map(Attribute::name).toList()),
            Optional.empty(),
            Optional.of(alias));
      }
    };
  }

  private BoundFrom aliased(BoundQuery query, Optional<Token> ownName, Optional<Alias> alias) {
    return source(
        query.renamed(alias.map(Alias::columns).orElse(List.of())),
        alias.map(Alias::name).or(() -> ownName));
  }

  private BoundQuery named(List<Token> name) {
    BoundQuery withQuery =
        name.size() == 1 ? outer.withQueries().get(name.getFirst().value()) : null;
    if (withQuery != null) {
      return new QueryBinder(context).read(withQuery);
    }
    String table = TableName.of(name.stream().map(Token::value).toList());
    return BoundQuery.scan(
        name.getFirst().blame(() -> context.environment.tables().get(table)), context.ids);
  }

  private BoundQuery series(FromItem.TableFunction function, Namespace before) {
    Token name = function.name();
    if (!name.value().equals(SelectedSeries.FUNCTION)) {
      throw name.error(SqlState.UNDEFINED_FUNCTION, "FROM takes no function but generate_series");
    }
    List<Term> arguments =
        context.constants.inlinedFor(
            name.value(),
            new ExpressionBinder(context, lateralScope(before)).bind(function.arguments()));
    String column =
        function
            .alias()
            .map(a -> a.columns().isEmpty() ? a.name() : a.columns().getFirst())
            .orElse(name)
            .value();
    return BoundQuery.of(
        SelectedSeries.rows(name, column, arguments, context.ids), List.of(column));
  }

  private Scope lateralScope(Namespace before) {
    return outer.nested(before, Clause.plain("FROM"));
  }

  private BoundFrom join(FromItem.Joined join, Namespace before) {
    BoundFrom left = bind(join.left(), before);
    BoundFrom right = bind(join.right(), before.followedBy(left.names()));
    if (join.kind().pads(Side.LEFT)
        && !Collections.disjoint(
            context.subqueries.freeColumns(right.plan()), left.plan().columns())) {
      throw join.token()
          .error(
              SqlState.INVALID_COLUMN_REFERENCE,
              "only an inner or a left join can have a LATERAL right side");
    }
    for (Side side : Side.values()) {
      if (join.kind().pads(side)) {
        context.constants.remove(side.of(List.of(left, right)).plan().columns());
      }
    }
    Namespace names = left.names().beside(right.names());
    PlanBuilder plan = new PlanBuilder(context.ids, left.plan());
    return switch (join.criteria()) {
      case Criteria.On(Expression on) -> {
        Expr condition =
            new ExpressionBinder(context, outer.nested(names, Clause.plain("ON"))).condition(on);
        yield new BoundFrom(
            plan.join(join.kind(), right.plan(), condition.conjuncts()).build(), names);
      }
      case Criteria.Using(List<Token> columns) -> using(join.kind(), columns, left, right, names);
      case Criteria.Natural() ->
          using(
              join.kind(),
              commonNames(join.token(), left.names(), right.names()),
              left,
              right,
              names);
    };
  }

  private BoundFrom using(
      JoinKind kind, List<Token> common, BoundFrom left, BoundFrom right, Namespace names) {
    List<List<Attribute>> pairs =
        common.stream().map(name -> List.of(required(name, left), required(name, right))).toList();
    List<Expr> equalities = new ArrayList<>();
    for (List<Attribute> pair : pairs) {
      equalities.add(common.get(equalities.size()).blame(() -> ofBoth("=", pair).value()));
    }
    PlanBuilder plan =
        new PlanBuilder(context.ids, left.plan()).join(kind, right.plan(), equalities);
    List<Attribute> columns = new ArrayList<>();
    for (List<Attribute> pair : pairs) {
      columns.add(merged(kind, pair, plan));
    }
    names.columns().stream()
        .filter(c -> pairs.stream().noneMatch(p -> p.contains(c)))
        .forEach(columns::add);
    return new BoundFrom(plan.build(), names.showing(columns));
  }

  /**
   * The column that USING merges from both sides. Where possible it is one side's own column, so
   * that the optimizer sees that side's layout. Where PostgreSQL would widen its type it is a copy,
   * which still has the layout but which GROUP BY can tell from the original.
   */
  private Attribute merged(JoinKind kind, List<Attribute> pair, PlanBuilder plan) {
    String name = pair.getFirst().name();
    Term either = ofBoth("coalesce", pair);
    if (kind == JoinKind.FULL) {
      return new Attribute(Optional.empty(), name, either.map(value -> plan.column(value, name)));
    }
    Predicate<Side> isWidest =
        side ->
            !(either instanceof Term.Typed(Expr value))
                || side.of(pair).value().is(value.type().kind());
    Side side =
        kind == JoinKind.RIGHT || (kind == JoinKind.INNER && !isWidest.test(Side.LEFT))
            ? Side.RIGHT
            : Side.LEFT;
    if (isWidest.test(side)) {
      return side.of(pair);
    }
    Expr value = side.of(pair).value().value();
    Column copy = context.ids.fresh(name, value.type());
    plan.extend(List.of(new Assignment(copy, value)));
    return new Attribute(Optional.empty(), name, Term.of(copy));
  }

  private static Term ofBoth(String function, List<Attribute> pair) {
    return Functions.call(function, pair.getFirst().value(), pair.getLast().value());
  }

  private static List<Token> commonNames(Token at, Namespace left, Namespace right) {
    return left.columns().stream()
        .map(column -> at.standIn(Token.Kind.QUOTED_NAME, column.name()))
        .filter(name -> right.column(name).isPresent())
        .toList();
  }

  private static Attribute required(Token name, BoundFrom side) {
    return side.names()
        .column(name)
        .orElseThrow(
            () ->
                name.error(
                    SqlState.UNDEFINED_COLUMN,
                    "column \"%s\" must be on both sides of the join".formatted(name.value())));
  }
}
