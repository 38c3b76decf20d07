package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.text.PositionedException;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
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
record Scope(
    Optional<Scope> outer,
    Map<String, BoundQuery> withQueries,
    Namespace names,
    Clause clause,
    Map<List<?>, List<Term>> subqueries) {

  static Scope outermost() {
    return new Scope(
        Optional.empty(), Map.of(), Namespace.empty(), Clause.plain("a query"), new HashMap<>());
  }

  /** The scope of a query within this one. */
  Scope nested(Namespace from, Clause within) {
    return new Scope(Optional.of(this), withQueries, from, within, new HashMap<>());
  }

  Scope in(Clause other) {
    return new Scope(outer, withQueries, names, other, subqueries);
  }

  Scope with(String name, BoundQuery query) {
    Map<String, BoundQuery> more = new HashMap<>(withQueries);
    more.put(name, query);
    return new Scope(outer, more, names, clause, subqueries);
  }

  /** This scope and those around it, from the inside out. */
  Stream<Scope> outwards() {
    return Stream.iterate(this, Objects::nonNull, scope -> scope.outer.orElse(null));
  }

  Term column(List<Token> parts) {
    Token first = parts.getFirst();
    String name = parts.getLast().value();
    Optional<Term> found;
    if (parts.size() == 1) {
      found =
          outwards()
              .flatMap(scope -> scope.names.column(first).map(c -> scope.read(c, first)).stream())
              .findFirst()
              .or(() -> clause.outputs().apply(first));
    } else {
      Token table = parts.get(parts.size() - 2);
      Scope owner = owner(table).orElseThrow(() -> noSuchTable(first, table));
      found = Namespace.find(owner.columnsOf(table), name, first).map(c -> owner.read(c, first));
    }
    return found.orElseThrow(
        () ->
            first.error(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist".formatted(name)));
  }

  /** What {@code *} or {@code t.*} stands for. */
  List<Namespace.Attribute> expand(SelectItem.AllColumns star) {
    if (star.qualifier().isEmpty()) {
      return names.columns();
    }
    Token table = star.qualifier().getLast();
    return owner(table).orElseThrow(() -> noSuchTable(star.token(), table)).columnsOf(table);
  }

  /**
   * Returns a column's value, and records where it was read. If the query turns out to be grouped,
   * an error may have to point there.
   */
  Term read(Namespace.Attribute column, Token at) {
    clause.aggregation().ifPresent(aggregation -> aggregation.noteReference(column, at));
    return column.value();
  }

  private Optional<Scope> owner(Token table) {
    return outwards().filter(scope -> scope.names.source(table.value()).isPresent()).findFirst();
  }

  private List<Namespace.Attribute> columnsOf(Token table) {
    return names.source(table.value()).orElseThrow().columns();
  }

  private static PositionedException noSuchTable(Token at, Token table) {
    return at.error(SqlState.UNDEFINED_TABLE, "FROM has no table \"%s\"".formatted(table.value()));
  }
}
