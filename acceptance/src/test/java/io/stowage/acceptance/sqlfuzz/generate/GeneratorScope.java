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
record GeneratorScope(
    List<QueryLevel> levels,
    List<VisibleColumn> references,
    Map<String, VisibleTable> tables,
    List<ErrorGuardCondition> guards,
    SqlFeature subqueries,
    int nesting,
    Optional<WindowCallGenerator> windows) {

  /** A stored table or a WITH query. If it is keyed, its first column has no value twice. */
  record VisibleTable(List<GeneratedOutputColumn> columns, boolean stored, boolean keyed) {}

  /**
   * The names of one FROM clause.
   *
   * @param readable the others, such as ungrouped ones, still shadow the names of outer levels
   * @param groups present where an aggregate of this level may stand
   */
  record QueryLevel(
      List<FromClauseColumn> columns,
      List<FromClauseColumn> readable,
      Optional<GroupingContext> groups) {
    QueryLevel(List<FromClauseColumn> columns) {
      this(columns, columns, Optional.empty());
    }
  }

  /** The keys of a grouped SELECT, and the scope of its aggregates' arguments. */
  record GroupingContext(List<GeneratedExpression> keys, boolean hasSets, GeneratorScope input) {
    /** PostgreSQL 15 computes a subquery again within an expression, where it should be NULL. */
    List<GeneratedExpression> repeatableKeys() {
      return keys.stream()
          .filter(key -> !(hasSets && key.sql().matches(".*(SELECT|VALUES).*")))
          .toList();
    }
  }

  /** A column of the level at this depth, and each way to name it from here. */
  record VisibleColumn(int depth, FromClauseColumn column, List<String> spellings) {
    GeneratedSqlType type() {
      return column.type();
    }

    boolean isTo(VisibleColumn other) {
      return depth == other.depth && column.equals(other.column);
    }

    @Override
    public String toString() {
      return column.toString();
    }
  }

  static GeneratorScope of(Map<String, VisibleTable> tables) {
    return new GeneratorScope(
        List.of(),
        List.of(),
        tables,
        List.of(),
        SqlFeature.SUBQUERY_ELSEWHERE,
        0,
        Optional.empty());
  }

  int depth() {
    return levels.size();
  }

  Optional<GroupingContext> groups() {
    return levels.isEmpty() ? Optional.empty() : levels.getLast().groups();
  }

  GeneratorScope enter(QueryLevel level) {
    return at(append(levels, level), guards);
  }

  /** The scope after GROUP BY, which leaves only some columns to be read. */
  GeneratorScope grouped(
      List<FromClauseColumn> readable, List<GeneratedExpression> keys, boolean hasSets) {
    GroupingContext groups =
        new GroupingContext(keys, hasSets, in(SqlFeature.SUBQUERY_ELSEWHERE).nested());
    QueryLevel level = new QueryLevel(levels.getLast().columns(), readable, Optional.of(groups));
    // A group without keys exists even if WHERE passes no row, so that says nothing of outer
    // columns.
    boolean mayBeEmpty = hasSets || keys.isEmpty();
    List<ErrorGuardCondition> holding =
        guards.stream()
            .filter(
                guard ->
                    !(mayBeEmpty && guard.depth() == depth() && guard.subject().depth() < depth()))
            .toList();
    return at(append(levels.subList(0, depth() - 1), level), holding);
  }

  private GeneratorScope at(List<QueryLevel> others, List<ErrorGuardCondition> holding) {
    List<VisibleColumn> readable =
        named(others).stream()
            .filter(
                reference ->
                    others.get(reference.depth() - 1).readable().contains(reference.column()))
            .toList();
    return new GeneratorScope(others, readable, tables, holding, subqueries, 0, Optional.empty());
  }

  GeneratorScope with(String name, VisibleTable table) {
    Map<String, VisibleTable> more = new LinkedHashMap<>(tables);
    more.put(name, table);
    return new GeneratorScope(levels, references, more, guards, subqueries, nesting, windows);
  }

  GeneratorScope with(WindowCallGenerator allowed) {
    return new GeneratorScope(
        levels, references, tables, guards, subqueries, nesting, Optional.of(allowed));
  }

  GeneratorScope under(ErrorGuardCondition guard) {
    return new GeneratorScope(
        levels, references, tables, append(guards, guard), subqueries, nesting, windows);
  }

  GeneratorScope in(SqlFeature clause) {
    return new GeneratorScope(levels, references, tables, guards, clause, 0, windows);
  }

  GeneratorScope nested() {
    return new GeneratorScope(levels, references, tables, guards, subqueries, nesting + 1, windows);
  }

  List<VisibleColumn> local() {
    return references().stream().filter(reference -> reference.depth() == depth()).toList();
  }

  List<VisibleColumn> padded() {
    return local().stream().filter(reference -> reference.column().padded()).toList();
  }

  List<VisibleColumn> outer() {
    return references().stream().filter(reference -> reference.depth() < depth()).toList();
  }

  /** The columns of outer levels whose aggregate could stand where this subquery does. */
  List<VisibleColumn> outerAggregable() {
    if (levels.stream().allMatch(level -> level.groups().isEmpty())) {
      return List.of();
    }
    return named(levels).stream()
        .filter(reference -> reference.depth() < depth() && levelOf(reference).groups().isPresent())
        .toList();
  }

  private QueryLevel levelOf(VisibleColumn reference) {
    return levels.get(reference.depth() - 1);
  }

  /** A name means the innermost level that has it, and there it must mean one column only. */
  private static List<VisibleColumn> named(List<QueryLevel> levels) {
    List<VisibleColumn> references = new ArrayList<>();
    Set<String> innerRelations = new HashSet<>();
    Set<String> innerNames = new HashSet<>();
    for (int depth = levels.size(); depth > 0; depth--) {
      List<FromClauseColumn> columns = levels.get(depth - 1).columns();
      List<String> names =
          columns.stream().filter(column -> !column.hidden()).map(FromClauseColumn::name).toList();
      for (FromClauseColumn column : columns) {
        List<String> spellings = new ArrayList<>();
        if (!column.relation().isEmpty() && !innerRelations.contains(column.relation())) {
          spellings.add(column.toString());
        }
        boolean unique = names.indexOf(column.name()) == names.lastIndexOf(column.name());
        if (!column.hidden() && unique && !innerNames.contains(column.name())) {
          spellings.add(column.name());
        }
        if (!spellings.isEmpty()) {
          references.add(new VisibleColumn(depth, column, spellings));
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
