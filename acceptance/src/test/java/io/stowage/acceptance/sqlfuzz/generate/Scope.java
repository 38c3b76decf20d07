package io.stowage.acceptance.sqlfuzz.generate;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What an expression may use at one place in a query, by PostgreSQL's rules.
 *
 * @param levels one for each enclosing SELECT, the innermost last
 * @param references the columns that can be read here, of every level
 * @param tables the stored tables, and the WITH queries that add to them or shadow them
 * @param guards conditions that hold, or are NULL, wherever this place is evaluated
 * @param subqueries the feature that allows a subquery here
 * @param nesting how many operators enclose this place within its clause
 * @param windows present where a window function may stand
 */
record Scope(
    List<Level> levels,
    List<Reference> references,
    Map<String, Table> tables,
    List<Guard> guards,
    Feature subqueries,
    int nesting,
    Optional<Windows> windows) {

  /** A stored table or a WITH query. If it is keyed, its first column has no value twice. */
  record Table(List<Output> columns, boolean stored, boolean keyed) {}

  /**
   * The names of one FROM clause.
   *
   * @param readable the others, such as ungrouped ones, still shadow the names of outer levels
   * @param groups present where an aggregate of this level may stand
   */
  record Level(List<Column> columns, List<Column> readable, Optional<Groups> groups) {
    Level(List<Column> columns) {
      this(columns, columns, Optional.empty());
    }
  }

  /** The keys of a grouped SELECT, and the scope of its aggregates' arguments. */
  record Groups(List<Term> keys, boolean hasSets, Scope input) {
    /** PostgreSQL 15 computes a subquery again within an expression, where it should be NULL. */
    List<Term> repeatableKeys() {
      return keys.stream()
          .filter(key -> !(hasSets && key.sql().matches(".*(SELECT|VALUES).*")))
          .toList();
    }
  }

  /** A column of the level at this depth, and each way to name it from here. */
  record Reference(int depth, Column column, List<String> spellings) {
    SqlType type() {
      return column.type();
    }

    boolean isTo(Reference other) {
      return depth == other.depth && column.equals(other.column);
    }

    @Override
    public String toString() {
      return column.toString();
    }
  }

  static Scope of(Map<String, Table> tables) {
    return new Scope(
        List.of(), List.of(), tables, List.of(), Feature.SUBQUERY_ELSEWHERE, 0, Optional.empty());
  }

  int depth() {
    return levels.size();
  }

  Optional<Groups> groups() {
    return levels.isEmpty() ? Optional.empty() : levels.getLast().groups();
  }

  Scope enter(Level level) {
    return at(append(levels, level), guards);
  }

  /** The scope after GROUP BY, which leaves only some columns to be read. */
  Scope grouped(List<Column> readable, List<Term> keys, boolean hasSets) {
    Groups groups = new Groups(keys, hasSets, in(Feature.SUBQUERY_ELSEWHERE).nested());
    Level level = new Level(levels.getLast().columns(), readable, Optional.of(groups));
    // A group without keys exists even if WHERE passes no row, so that says nothing of outer
    // columns.
    boolean mayBeEmpty = hasSets || keys.isEmpty();
    List<Guard> holding =
        guards.stream()
            .filter(
                guard ->
                    !(mayBeEmpty && guard.depth() == depth() && guard.subject().depth() < depth()))
            .toList();
    return at(append(levels.subList(0, depth() - 1), level), holding);
  }

  private Scope at(List<Level> others, List<Guard> holding) {
    List<Reference> readable =
        named(others).stream()
            .filter(
                reference ->
                    others.get(reference.depth() - 1).readable().contains(reference.column()))
            .toList();
    return new Scope(others, readable, tables, holding, subqueries, 0, Optional.empty());
  }

  Scope with(String name, Table table) {
    Map<String, Table> more = new LinkedHashMap<>(tables);
    more.put(name, table);
    return new Scope(levels, references, more, guards, subqueries, nesting, windows);
  }

  Scope with(Windows allowed) {
    return new Scope(levels, references, tables, guards, subqueries, nesting, Optional.of(allowed));
  }

  Scope under(Guard guard) {
    return new Scope(
        levels, references, tables, append(guards, guard), subqueries, nesting, windows);
  }

  Scope in(Feature clause) {
    return new Scope(levels, references, tables, guards, clause, 0, windows);
  }

  Scope nested() {
    return new Scope(levels, references, tables, guards, subqueries, nesting + 1, windows);
  }

  List<Reference> local() {
    return references().stream().filter(reference -> reference.depth() == depth()).toList();
  }

  List<Reference> padded() {
    return local().stream().filter(reference -> reference.column().padded()).toList();
  }

  List<Reference> outer() {
    return references().stream().filter(reference -> reference.depth() < depth()).toList();
  }

  /** The columns of outer levels whose aggregate could stand where this subquery does. */
  List<Reference> outerAggregable() {
    if (levels.stream().allMatch(level -> level.groups().isEmpty())) {
      return List.of();
    }
    return named(levels).stream()
        .filter(reference -> reference.depth() < depth() && levelOf(reference).groups().isPresent())
        .toList();
  }

  private Level levelOf(Reference reference) {
    return levels.get(reference.depth() - 1);
  }

  /** A name means the innermost level that has it, and there it must mean one column only. */
  private static List<Reference> named(List<Level> levels) {
    List<Reference> references = new ArrayList<>();
    Set<String> innerRelations = new HashSet<>();
    Set<String> innerNames = new HashSet<>();
    for (int depth = levels.size(); depth > 0; depth--) {
      List<Column> columns = levels.get(depth - 1).columns();
      List<String> names =
          columns.stream().filter(column -> !column.hidden()).map(Column::name).toList();
      for (Column column : columns) {
        List<String> spellings = new ArrayList<>();
        if (!column.relation().isEmpty() && !innerRelations.contains(column.relation())) {
          spellings.add(column.toString());
        }
        boolean unique = names.indexOf(column.name()) == names.lastIndexOf(column.name());
        if (!column.hidden() && unique && !innerNames.contains(column.name())) {
          spellings.add(column.name());
        }
        if (!spellings.isEmpty()) {
          references.add(new Reference(depth, column, spellings));
        }
      }
      columns.forEach(column -> innerRelations.add(column.relation()));
      innerNames.addAll(names);
    }
    return references;
  }

  private static <T> List<T> append(List<T> list, T last) {
    return ImmutableList.<T>builder().addAll(list).add(last).build();
  }
}
