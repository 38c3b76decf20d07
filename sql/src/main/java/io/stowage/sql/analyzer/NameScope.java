package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlTextException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.typing.BoundExpression;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The names that an expression can refer to. A name is looked up in the FROM clause of its own
 * query, and then in those of the enclosing queries, from the inside out.
 *
 * @param withQueries the visible WITH queries, including those of enclosing queries
 * @param subqueries the subqueries already bound in this scope, by their text, so that a subquery
 *     in GROUP BY is recognized when the select list repeats it
 */
record NameScope(
    Optional<NameScope> outer,
    Map<String, BoundQuery> withQueries,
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
    Map<String, BoundQuery> more = new HashMap<>(withQueries);
    more.put(name, query);
    return new NameScope(outer, more, names, clause, subqueries);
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
              .or(() -> clause.outputs().apply(first));
    } else {
      SqlToken table = parts.get(parts.size() - 2);
      NameScope owner = owner(table).orElseThrow(() -> noSuchTable(first, table));
      found =
          FromClauseNamespace.find(owner.columnsOf(table), name, first)
              .map(c -> owner.read(c, first));
    }
    return found.orElseThrow(
        () ->
            first.error(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(name)));
  }

  /** What {@code *} or {@code t.*} stands for. */
  List<FromClauseNamespace.VisibleColumn> expand(SelectItem.AllColumns star) {
    if (star.qualifier().isEmpty()) {
      return names.columns();
    }
    SqlToken table = star.qualifier().getLast();
    return owner(table).orElseThrow(() -> noSuchTable(star.token(), table)).columnsOf(table);
  }

  /**
   * Returns a column's value, and records where it was read. If the query turns out to be grouped,
   * an error may have to point there.
   */
  BoundExpression read(FromClauseNamespace.VisibleColumn column, SqlToken at) {
    clause.aggregation().ifPresent(aggregation -> aggregation.noteReference(column, at));
    return column.value();
  }

  private Optional<NameScope> owner(SqlToken table) {
    return outwards().filter(scope -> scope.names.source(table.value()).isPresent()).findFirst();
  }

  private List<FromClauseNamespace.VisibleColumn> columnsOf(SqlToken table) {
    return names.source(table.value()).orElseThrow().columns();
  }

  private static SqlTextException noSuchTable(SqlToken at, SqlToken table) {
    return at.error(SqlState.UNDEFINED_TABLE, "FROM has no table \"%s\"".formatted(table.value()));
  }
}
