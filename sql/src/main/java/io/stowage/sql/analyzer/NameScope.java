package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.expr.Expr;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.analyzer.FromClauseNamespace.Schema;
import io.stowage.sql.lexer.CanonicalTableName;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.typing.BoundExpression;
import io.stowage.sql.typing.ConditionalFunctionResolver;
import io.stowage.sql.typing.JsonConstructors;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The names that an expression can refer to. A name is looked up in the FROM clause of its own
 * query, and then in those of the enclosing queries, from the inside out.
 *
 * @param withQueries the visible WITH queries, including those of enclosing queries. One of WITH
 *     RECURSIVE is empty where it is visible but cannot be read.
 * @param subqueries the subqueries already bound in this scope, by their text, so that a subquery
 *     in GROUP BY is recognized when the select list repeats it
 */
record NameScope(
    Optional<NameScope> outer,
    Map<String, Optional<BoundQuery>> withQueries,
    FromClauseNamespace names,
    ClauseContext clause,
    Map<List<?>, List<BoundExpression>> subqueries) {

  static NameScope outermost() {
    return new NameScope(
        Optional.empty(),
        Map.of(),
        FromClauseNamespace.empty(),
        ClauseContext.plain("a query"),
        new HashMap<>());
  }

  /** The scope of a query within this one. */
  NameScope nested(FromClauseNamespace from, ClauseContext within) {
    return new NameScope(Optional.of(this), withQueries, from, within, new HashMap<>());
  }

  NameScope in(ClauseContext other) {
    return new NameScope(outer, withQueries, names, other, subqueries);
  }

  NameScope with(String name, BoundQuery query) {
    return with(name, Optional.of(query));
  }

  /**
   * Keeps a name for a query of WITH RECURSIVE that is not yet bound, so that it means no table.
   */
  NameScope reserving(String name) {
    return with(name, Optional.empty());
  }

  private NameScope with(String name, Optional<BoundQuery> query) {
    Map<String, Optional<BoundQuery>> more = new HashMap<>(withQueries);
    more.put(name, query);
    return new NameScope(outer, more, names, clause, subqueries);
  }

  /** The WITH query that a name in FROM means, unless it means a table. */
  Optional<BoundQuery> withQuery(SqlToken name) {
    Optional<BoundQuery> query = withQueries.getOrDefault(name.value(), Optional.empty());
    if (query.isEmpty() && withQueries.containsKey(name.value())) {
      throw name.error(
          SqlState.INVALID_RECURSION,
          "recursive query \"%s\" can read itself only in the last term of its UNION; for a table of that name, write its schema"
              .formatted(name.value()));
    }
    return query;
  }

  /** This scope and those around it, from the inside out. */
  Stream<NameScope> outwards() {
    return Stream.iterate(this, Objects::nonNull, scope -> scope.outer.orElse(null));
  }

  BoundExpression column(List<SqlToken> parts) {
    SqlToken first = parts.getFirst();
    String name = parts.getLast().value();
    Optional<BoundExpression> found;
    if (parts.size() == 1) {
      found =
          outwards()
              .flatMap(scope -> scope.names.column(first).map(c -> scope.read(c, first)).stream())
              .findFirst()
              .or(() -> clause.outputs().apply(first))
              .or(
                  () ->
                      outwards()
                          .flatMap(
                              scope ->
                                  scope
                                      .names
                                      .source(name)
                                      .filter(FromClauseNamespace.Source::isScalar)
                                      .map(source -> scope.read(source.columns().getFirst(), first))
                                      .stream())
                          .findFirst());
    } else {
      List<SqlToken> table = parts.subList(0, parts.size() - 1);
      NameScope owner = owner(table, first);
      found =
          FromClauseNamespace.find(owner.columnsOf(table), name, first)
              .map(c -> owner.read(c, first));
    }
    if (found.isEmpty() && parts.size() == 1 && innermostWith(name, _ -> true).isPresent()) {
      throw first.unsupported("a row as a value", "name a column of \"%s\"".formatted(name));
    }
    return found.orElseThrow(
        () ->
            first.error(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" does not exist%s".formatted(name, hintFor(name))));
  }

  /** The json of a table's row, unless the name is that of a column. */
  Optional<BoundExpression> rowAsJson(SqlToken name, WholeRowReferences rows) {
    if (outwards().anyMatch(scope -> scope.names.column(name).isPresent())) {
      return Optional.empty();
    }
    return innermostWith(name.value(), _ -> true)
        .flatMap(
            owner ->
                owner
                    .names
                    .source(name.value())
                    .filter(source -> !source.isScalar())
                    .map(source -> owner.jsonOf(source, rows.markerOf(source.name()), name)));
  }

  private BoundExpression jsonOf(FromClauseNamespace.Source source, Expr isPresent, SqlToken at) {
    clause
        .aggregation()
        .ifPresent(aggregation -> isPresent.columns().forEach(aggregation::noteRowMarker));
    return JsonConstructors.ofRow(
            source.wholeRow().stream().map(FromClauseNamespace.VisibleColumn::name).toList(),
            source.wholeRow().stream().map(column -> read(column, at)).toList())
        .map(json -> ConditionalFunctionResolver.when(isPresent, json));
  }

  /** The headers of files often have capitals. */
  private String hintFor(String name) {
    if (name.equals("ctid")) {
      return "; to remove duplicates, use CREATE OR REPLACE TABLE t AS SELECT DISTINCT ON (key) * FROM t";
    }
    return outwards()
        .flatMap(scope -> scope.names.columns().stream())
        .map(FromClauseNamespace.VisibleColumn::name)
        .filter(
            other ->
                !other.equals(other.toLowerCase(Locale.ROOT))
                    && !other.equals(name)
                    && other.replace(' ', '_').equalsIgnoreCase(name))
        .findFirst()
        .map(
            other -> "; there is %s, which needs its quotes".formatted(SqlIdentifiers.quote(other)))
        .orElse("");
  }

  /** The source that {@code t.*} names, or {@code t} if no column has that name. */
  Optional<FromClauseNamespace.Source> wholeRow(ExpressionSyntax written) {
    if (written instanceof ExpressionSyntax.WholeRow(List<SqlToken> table)) {
      return owner(table, written.token()).names.source(table.getLast().value());
    }
    boolean isFreeName =
        written instanceof ExpressionSyntax.ColumnName(List<SqlToken> parts)
            && parts.size() == 1
            && outwards().allMatch(scope -> scope.names.column(written.token()).isEmpty());
    return isFreeName ? names.source(written.token().value()) : Optional.empty();
  }

  /** What {@code *} or {@code t.*} stands for. */
  List<FromClauseNamespace.VisibleColumn> expand(SelectItem.AllColumns star) {
    if (star.qualifier().isEmpty()) {
      return names.columns();
    }
    return owner(star.qualifier(), star.token()).columnsOf(star.qualifier());
  }

  /**
   * Returns a column's value, and records where it was read. If the query turns out to be grouped,
   * an error may have to point there.
   */
  BoundExpression read(FromClauseNamespace.VisibleColumn column, SqlToken at) {
    clause.aggregation().ifPresent(aggregation -> aggregation.noteReference(column, at));
    return column.value();
  }

  /**
   * The innermost scope that has a table. {@code staging.orders} passes over the {@code orders} of
   * any other schema.
   */
  private NameScope owner(List<SqlToken> table, SqlToken at) {
    String name = table.getLast().value();
    Optional<NameScope> owner;
    if (table.size() == 1) {
      owner = innermostWith(name, _ -> true);
    } else {
      String written = table.get(table.size() - 2).value();
      owner =
          innermostWith(name, schema -> schema.map(Schema::name).equals(Optional.of(written)))
              .or(() -> innermostWith(name, schema -> !schema.map(Schema::isCertain).orElse(true)))
              .or(() -> innermostWith(name, Optional::isEmpty));
    }
    return owner.orElseThrow(
        () ->
            at.error(
                SqlState.UNDEFINED_TABLE,
                "FROM has no table \"%s\"".formatted(CanonicalTableName.spelling(table))));
  }

  private Optional<NameScope> innermostWith(String table, Predicate<Optional<Schema>> fits) {
    return outwards()
        .filter(scope -> scope.names.source(table).filter(s -> fits.test(s.schema())).isPresent())
        .findFirst();
  }

  private List<FromClauseNamespace.VisibleColumn> columnsOf(List<SqlToken> table) {
    return names.source(table.getLast().value()).orElseThrow().columns();
  }
}
